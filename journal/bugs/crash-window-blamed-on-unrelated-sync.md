# A crash window was reported as the missing sync of an unrelated file

- State: fixed
- Found by: an independent campaign tester
- Test: `CauseIT.aCrashWindowIsNotBlamedOnAnUnrelatedWrite`

## Symptom

A power loss undid the second of two renames in Kafka's truncation (K17). The report blamed a write of the time index, although a kill
between the renames leaves the same hole.

## Cause

The trial that kept that write passed. `Attributor.explainLoss` tried a kill only if the failures began at the blamed call itself.

## Fix

If a kill at the first failing crash point has the same symptom, the cause is that crash window, which no sync can close.
