# A loop in the JDK or in a dependency ends the whole search

- State: fixed
- Found by: [campaigns on JGroups and Disruptor](../sofajraft-and-jgroups-targets.md)
- Test: `SearchTaskRunnerTest.aBlockedRunIsAnErrorWithItsSeedAndStackAndCostsNoOtherRun`, `endsSearchAtFourthBlockedRun`

## Symptom

Such a loop holds a local campaign for 30 minutes, or until its time limit, and then ends it with an error. A simulated thread that is
suspended below a real monitor of the JDK can also make its run an error. Neither gives a pass or a violation.

## Cause

The loop budget does not cover that code, and Java cannot safely stop a thread. Monitors inside the JDK are not rewritten.

## Fix

The run is an error, and its task continues on a new thread. An abandoned thread keeps its memory and perhaps a core, so the fourth ends the
search. So does one in a static initializer, for which every later run would wait. Child JVMs would reclaim those, but need a fleet's machinery.

The loop itself [is still not counted](computation-escapes-work-budget.md).
