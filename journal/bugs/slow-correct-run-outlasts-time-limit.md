# A slow run of a correct library ends the campaign with an error

- State: open
- Found by: a benchmark
- Test: none, because it would take minutes and depend on the speed of the machine

## Symptom

With `legal/files-verified-bitwise`, the seed 32003 and `--time-limit 150s` on one core, a run with snapshots of 4 GiB became an `error`,
and the exit status was 3. It was seen once, at commit d1bc3433.

## Cause

That variant takes one loop iteration for each bit of a file. The [work budget](computation-escapes-work-budget.md) does not count
computation, and a campaign waits only about a minute after its time limit.

## Fix

None. Discarding the run would also discard one that hangs, which is a false pass. A campaign with `--runs` and no time limit
allows a run 30 minutes.
