# The deciding case against a sweep that skips nothing

## Method

A sweep skips equal crashes, and decides most second crashes by a recovery alone. `benchmarks/sweep-skipping/run` compares it with a reference
that gives each crash a cluster run. The reference also has a wider scope: its second crashes go on after the recovery, up to the next install.

The reference has about 145,000 runs for one library and seed. So this measurement used `--second-crash-percent 1`: every first crash, and
a random 1% of the second crashes. It covered `mutants/*.patch` and nine other faulty libraries with the seeds 1 to 8, in 11911 CPU seconds.

## Result

In 329 of 352 sweeps, the deciding case found every rule that the reference found broken.

| Library | Seeds | Missed rule | Verdict of the deciding case |
|---|---|---|---|
| `overlap-truncated-then-rewritten` | 6 | `durable-entry-lost` | pass |
| `serves-before-recovery-finishes` | 1 | `active-before-recovery` | pass |
| `segment-rename-without-dir-sync` | 8 | `cannot-restart` | violation of another rule |
| A version that `RandomAccessFile.writeLong` overwrites in place | 8 | `cannot-restart` | pass |

The script prints one seed for each rule. In those of the missed rules, the second crash is at a call
[after the recovery](bugs/sweep-omits-second-crashes-after-recovery.md). None shows a wrong skip within a recovery, which a sample cannot exclude.

## After the fix

The deciding case and the reference now both crash at every call of the next incarnation. The reference has about 270,000 runs, again sampled at 1%.

A first version ran eight seeds on `overlap-truncated-then-rewritten` and `serves-before-recovery-finishes`. One of those 16 sweeps
[missed a rule](bugs/sweep-misses-other-restart-timings.md).

The final version ran 44 sweeps on 42 libraries, mostly with the seed 1, and 0 missed a rule. The other libraries and seeds were not
compared: some sweeps outlasted a limit of 400 seconds on shared cores, and the rest were not started.

## With a slow recovery

Since [B recovers slowly in the first profile](bugs/deciding-case-passes-service-during-recovery.md), the deciding case rejects
`serves-before-recovery-finishes` with each of the seeds 1 to 8, and finds every rule that a reference of 1% finds.
That sample omits a run with the seed 5 that is known to [break one more rule](bugs/sweep-depends-on-restart-timing.md).

All of this predates [the selection by recovered state](sweep-by-recovered-state.md), which was compared with the sweep before it, and not with this reference.
