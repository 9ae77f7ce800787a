# A loop in the JDK or in a dependency ends the whole search

- State: open
- Found by: [campaigns on JGroups and Disruptor](../sofajraft-and-jgroups-targets.md)
- Test: `InterceptionTest.failsToChargeLoopInJdkBecauseOfOpenBug`

## Symptom

Such a loop holds a local campaign for 30 minutes, or until its time limit, and then ends it with an error. A simulated thread that is
suspended below a real monitor of the JDK can also make its run an error. Neither gives a pass or a violation.

## Cause

The loop budget does not cover that code, and Java cannot safely stop a thread. Monitors inside the JDK are not rewritten.

## Fix

None in general. The loops that were seen were repaired class by class. A local campaign would need to run its tasks in child JVMs.
A fleet's worker ends a loop at its `--run-timeout`.

Counting the loops of dependencies would break replay. A dependency fills its static caches in whichever run uses it first, so its
iteration counts are no function of the seed. The JDK's own classes cannot be rewritten by a class loader.
