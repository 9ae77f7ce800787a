# A deep recursion with storage calls is misjudged

- State: open
- Found by: an independent model tester
- Test: `InterceptionTest.endsAFiniteRecursionBecauseOfOpenBug`, `recursionWithRareEventsOverflowsTheStackBecauseOfOpenBug`

## Symptom

A recovery that recurses 5,500 deep, with one `Files.exists` at each level, completes on a real JVM and is reported as hung.
An endless recursion with 25 stream pipelines between two writes is an error instead of a violation, since its replay has another digest.

## Cause

The depth at which a stack overflows depends on the JIT compiler. So `Sandbox.chargeLookup` counts the target's frames at each 1,024th event or storage call, and ends a task with over 4,000.
The first recursion passes that bound. The second overflows the stack before the count.

## Fix

None. With a bound of 16,000 frames the first recursion passed, but endless ones with 3 and 10 pipelines, which replay now, no longer did.
Counting more often would blame more finite recursions. A second execution without the bound was rejected by argument: it overflows inside the simulator, where a class that fails to initialize stays unusable for later runs.
