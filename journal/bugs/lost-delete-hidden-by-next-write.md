# A deleted key could return unnoticed

- State: fixed
- Found by: an independent model tester
- Test: `ClientLevelTest.deletesKeysThatNoLaterWriteReplaces`

## Symptom

`mutants/public-reports/server/install-keeps-deleted-keys` passed for 200 CPU seconds.

## Cause

Clients deleted only the three shared keys, which the next few operations wrote again.

## Fix

They also delete keys that were written once. Those stay deleted until the final reads.
