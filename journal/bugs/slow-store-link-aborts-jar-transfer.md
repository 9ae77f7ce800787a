# A coordinator aborted its own transfer of a large jar

- State: fixed
- Found by: an independent model tester of the fleet
- Test: `PostgresLedgerCheck.abortsSilentSessionOnlyOnceItBlocksAnother`

## Symptom

A 61 MB jar never reached PostgreSQL over a link of 100 Mbit/s.

## Cause

PostgreSQL shows a session that receives one long message exactly as it shows a stalled one.

## Fix

Only a session that [blocks another](application-name-disables-stall-abort.md) is aborted. The transfer of an artifact holds no lock that others wait for.
