# Values of 1 MB exhausted a worker's heap

- State: fixed
- Found by: campaigns with `traffic.value_bytes: 1MB`
- Test: `CommandSizesTest.onlyAGeneratedRunLimitsItsLargeValues`, `OperationHeapTest.largeValuesLimitTheThreadCount`

## Symptom

With a heap of 2,400 MiB, 1 of 296 small runs of the good library and 3 of 3 full-size runs were out of memory. Another small run reached its limit of events.

## Cause

Nothing bounded the product of the value size and the number of writes. A full-size run wrote 450 MB to each of its nodes. A snapshot of such values also had
thousands of chunks, and neither the probe budget nor the number of threads counted the values.

## Fix

A generated run has a budget of 48 MiB for values above 4 KiB. Once half is used, they become rarer, and the others are small.
Fewer operations were rejected, because a full-size run needs 500 writes, and cycles and progress checks add writes without a bound.
The generator draws chunks of at least a sixteenth of the value size. The probe budget and the heap estimate include the values.

Six minutes of runs that are not focused, on one thread with a heap of 2,000 MiB, had no error. The figure is the largest heap after a full collection.

| Target | Runs | MiB |
|---|---|---|
| `raft` | 613 | 496 |
| Kafka | 41 | 714 |
| SOFAJRaft | Over 20 | 887 |
| Ratis | 20 | 1,149 |

Four full-size runs of `raft` passed with 2,400 MiB. A script's writes are not limited.
