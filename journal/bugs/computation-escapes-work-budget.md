# Some runs on third-party targets have no practical bound

- State: limit
- Found by: [a benchmark](../second-upstream-score.md)
- Test: `UncountedWorkTest`

## Symptom

Five runs on Ratis 2.4.1 to 3.2.0 outlasted the time limit, and became errors. One on jgroups-raft 1.0.10 was inconclusive.

## Cause

The work budget counts no computation or copying within a task. Under `settle_under_load`, the healthy nodes also keep refilling it.
Most of the six runs were not investigated.

## Fix

A task that uses 60 CPU seconds without an event, and with few counted iterations, now ends its run with an `error` that has the seed and
the stack. That took 30 minutes before. It cannot become a verdict, for the reasons below.

A run that still makes storage calls [is no error](slow-correct-run-outlasts-time-limit.md) at the time limit, and one that does not
end [costs no other run](loop-outside-library-ends-search.md).

An attempt to charge the loop budget for each array that a library allocates, fills, copies or hashes failed, and was deleted. It made an
endless loop that fills 64 MiB a hang, but broke three correct programs: [a finite loop of copies](finite-copy-loop-hangs-with-simulated-threads.md),
[a busy wait that allocates](allocating-busy-wait-does-not-end.md) and [a large table](copy-charges-make-method-too-large.md).
Lower costs only moved the size at which a finite loop was blamed. That endless loop is again an `error`, and never a pass.

Charging the work budget or virtual time was rejected, because either would change schedules. The six runs were not repeated.

A loop inside the JDK or a dependency stays an `error`, never a pass. A limit on real time would make a verdict depend on the machine.
A dependency fills its static caches in whichever run uses it first, so its iteration counts are no function of the seed.
A class loader cannot rewrite the JDK.
