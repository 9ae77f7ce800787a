# A listing of the system properties hid the races that followed it

- State: fixed
- Found by: an independent model tester
- Test: `RunIndependenceTest.preemptionResumesAfterAListingOfProperties`, `preemptionResumesAfterAnUnfinishedListingOfProperties`, `threadSuspendedInForEachOfThePropertiesHoldsNoRealMonitor`

## Symptom

Two threads that update one counter lose an update in 30 of 30 seeds with `threads.preemption: random`. If each first called `System.getProperties().stringPropertyNames()`, all 30 passed.

## Cause

To make a trace [independent of unrelated options](unrelated-option-changes-the-trace.md), any listing or copy turned preemption off until the thread's next event or wait.

## Fix

The iterators of the properties count the points of each iteration, and omit only as many as an earlier iteration has had. So a whole loop has the points of its longest iteration.
After a `break` or a stream's early match, only the rest of that count is omitted. It is 0 unless an earlier iteration had more points than the last.
`forEach` holds no real monitor, since its action can now be preempted.
This changes ZooKeeper's traces. The digest of 30 of its runs with random preemption is the same with three unrelated options.

A first fix turned preemption off until the iterator's end, and so until the next event or wait after a loop that ended early.
A [loop over the library's own copy](copied-properties-change-the-trace.md) still depends on unrelated options.
