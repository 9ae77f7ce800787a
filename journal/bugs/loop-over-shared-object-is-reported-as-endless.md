# A loop that advances in a dependency's static object was reported as endless

- State: fixed
- Found by: a model review of the known limits
- Test: `LongLoopTest.loopThatAdvancesInASharedObjectIsInconclusive`, `loopThatOnlyReadsASharedObjectIsHung`

## Symptom

A long loop that advances only in an array, a queue or a singleton in a dependency's static field was `node-hung`.

## Cause

The compared state omitted all such objects, because parallel runs may change them.

## Fix

While a loop's states are compared, each object that it reads from such a field joins the state (`SharedReadRewriter`).
Those that it does not read stay out, as do loggers and metrics. If a parallel run keeps changing one that it reads, a real hang is [inconclusive](shared-metrics-hide-a-hang.md).
The loop of Kafka's hang K7 reads none.
