# Attribution and ranking blocked a campaign for minutes, without output

- State: fixed
- Found by: two campaigns on Ratis. One of 200 runs took 12 minutes, and one with a time limit of 3 minutes still ran after 17
- Test: `ShrinkerTest.overdueFindingIsReportedUnshrunkAndReplays`, `variantIsAbandonedAtItsEventLimit`. No test has a library that spins only in a variant

## Symptom

One thread replayed a variant of a violating run, in which a thread of Ratis spins. No progress line appeared.

## Cause

- The attribution ran a variant to its end, although it needed only the 500 events after the crash.
- The ranking of suspects limited its runs by events. A busy loop records none, and is many times slower with probes.
- The time limit did not apply to shrinking.
- Progress was printed only when a task ended.

## Fix

A variant of the attribution ends at an event limit. A run of the ranking ends after 200 million probes, and so does its source of scenarios.
Both limits are counted, so findings stay a function of their run.

Two minutes after its time limit, a local campaign stops shrinking, testing preemptions and comparing runs. It still confirms and reports each finding.
A worker has no such timeout. Progress no longer waits for a task.
