# A listing of the system properties hid the races that followed it

- State: fixed
- Found by: an independent model tester
- Test: `RunIndependenceTest.preemptionResumesAfterAListingOfProperties`

## Symptom

Two threads that update one counter lose an update in 30 of 30 seeds with `threads.preemption: random`. If each first called `System.getProperties().stringPropertyNames()`, all 30 passed.

## Cause

To make a trace [independent of unrelated options](unrelated-option-changes-the-trace.md), any listing or copy turned preemption off until the thread's next event or wait.

## Fix

The iterators of the properties turn it off, and on again at their end. After a loop that ends early, it stays off until the next event or wait.
A loop over the library's own copy has preemption points again, so an unrelated option can change that trace.
