# A suspect copy became the primary, and all members lost commits

- State: fixed
- Found by: an independent model tester
- Test: None; the code is [deleted](../replicated-ledger.md)

## Symptom

One member was restored from a file copy that overlapped a stop. An acknowledged table was then unreadable on all three.

## Cause

The copy had the latest log, so it won the election. Only a race let an intact standby stream that log before the promotion.
After it, the old pages reached the standbys.

## Fix

`check-promotion` never promotes a suspect member beside a trusted one. The suspect one holds the lock until the other has
streamed its log, and then defers. If no trusted member can stream that log, the store waits for an operator.

The first attempt hung: Patroni drops a standby's replication slots, so nobody could stream. The hook now creates them.
