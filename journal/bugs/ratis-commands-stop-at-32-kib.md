# The Ratis adapter never sent a command above 32 KiB

- State: fixed
- Found by: a review of the adapters' limits
- Test: `RatisIT.replicatesAndRecoversTheLargestCommand`

## Symptom

Ratis accepts entries of 4 MiB by default. No run tested one above 32 KiB, and a larger value was refused.

## Cause

Each start of a node allocates a direct buffer of the batch size, so the adapter had fixed that size at 32 KiB.

## Fix

The batch size is a library setting. `Target.getCommandSettings` raises it to 4 MiB in a run that has a larger command.
Always using 4 MiB was not built: a run with its probes starts about 100 nodes, whose direct buffers no heap limit counts.
Deriving the size from the scenario in the adapter would let a later step change earlier events, which [breaks guided runs](later-step-changes-earlier-trace.md).
