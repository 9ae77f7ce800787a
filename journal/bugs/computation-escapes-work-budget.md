# Some runs on third-party targets have no practical bound

- State: open
- Found by: [a benchmark](../second-upstream-score.md)
- Test: `InterceptionTest.failsToChargeLoopInJdkBecauseOfOpenBug`; for the fixed part, `chargesCopiesBySize`

## Symptom

Five runs on Ratis 2.4.1 to 3.2.0 outlasted the time limit, and became errors. One on jgroups-raft 1.0.10 was inconclusive.

## Cause

The work budget counts no computation or copying within a task. Under `settle_under_load`, the healthy nodes also keep refilling it.
Most of the six runs were not investigated.

## Fix

In part. A run that still makes storage calls [is no error](slow-correct-run-outlasts-time-limit.md) at the time limit, and one that does not
end [costs no other run](loop-outside-library-ends-search.md).

`CopyCosts` charges the loop budget one iteration for 64 array elements that a library allocates, fills, copies or hashes. An endless loop that
fills 64 MiB is now a hang. With 256 elements, its replay took 45 s. Charging the work budget or virtual time was rejected, because
either would change schedules. The six runs were not repeated.
[Small copies cost less, and those of simulated threads nothing](finite-copy-loop-hangs-with-simulated-threads.md).

A loop inside the JDK or a dependency stays an `error`, never a pass. A limit on real time would make a verdict depend on the machine.
A dependency fills its static caches in whichever run uses it first, so its iteration counts are no function of the seed.
A class loader cannot rewrite the JDK.
