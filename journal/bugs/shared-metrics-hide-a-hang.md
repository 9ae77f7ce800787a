# A parallel run made a hang inconclusive

- State: fixed
- Found by: the deciding case on Kafka
- Test: `StateHasherTest.metricThatAParallelRunChangesIsNoPartOfTheState`

## Symptom

On nine threads, six or seven runs in which Kafka hangs in its recovery were inconclusive. On two threads, one was an error, because its replay had another digest.
Beside two other runs, one seed was a violation in 5 of 8 executions, and alone in all.

## Cause

A loop is a hang only if its state repeats. That state reached a meter of a dependency's static registry, and through the registry's timer the meters
of all runs. Parallel runs counted their own requests there.

## Fix

The state omits the classes of the common metrics libraries, as it omits loggers. Another object that runs share and change can still have this effect.
The run is then inconclusive or an error, and never a pass. Omitting all that a dependency's static fields reach was rejected: a registered gauge reaches
the node's own objects, so a finite loop would look like a hang.
