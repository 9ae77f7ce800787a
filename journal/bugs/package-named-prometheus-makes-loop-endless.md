# A finite loop was endless if its package had the name of a metrics framework

- State: fixed
- Found by: an independent model tester
- Test: `LongLoopTest.loopThatAdvancesOutsideTheComparedStateIsInconclusive`

## Symptom

A loop that advances in a class of `com.example.prometheus.store` got `node-hung`.

## Cause

A loop's state omits loggers and metrics, which were recognized by any part of a class's name.

## Fix

The classes of the library and the adapter are never omitted.
