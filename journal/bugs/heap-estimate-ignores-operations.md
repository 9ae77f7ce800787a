# The thread count ignored the heap that long runs need

- State: fixed
- Found by: an independent model tester
- Test: `OperationHeapTest`, `FailureStatusIT.refusesMoreOperationsThanTheHeapHolds`

## Symptom

With `traffic.operations: 10000000`, one run had no verdict after 15 minutes.

## Cause

The run does not hang, but its time and heap grow with the operations. `HeapEstimate` counted only snapshots, so `check` would start
one such run on each core. These campaigns had one run and its repetition, on three or four shared cores:

| Operations | Heap | Result |
|---|---|---|
| 1,000,000 | 1,000 MiB | A pass in 91 s |
| 1,000,000 | 1,500 MiB | A pass in 79 s |
| 10,000,000 | 3 GiB | An error that names the heap, after 140 s |
| 10,000,000 | 7 GiB | The run passed, but its repetition exhausted the heap: an error after 1,003 s |

## Fix

The estimate counts 1,500 bytes an operation, which limits the threads. It does not make one run smaller, and ten million operations
were not tried with the estimated 15 GB. A lower maximum was rejected, because it would refuse stored configurations.

A local campaign is refused at its start if the heap has under 1,000 bytes an operation. The error names the setting and the estimate.
Refusing at the estimate would have refused the first campaign above. A fleet campaign is not refused, since its client does not know the workers' heaps.
