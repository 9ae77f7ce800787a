# A healthy cluster is inconclusive once its leader's trace is full

- State: fixed
- Found by: an independent model tester
- Test: `UnorderedValidatorTest.acceptsReceiptsFromANodeWhoseRecorderHasStopped`, `TraceFileTest.recordsThatItStopsAtItsLimit`

## Symptom

With five voters, the leader reached `trace_limit_bytes` first. `validate` then exited with 3 for good: "peers received 2153 messages from E, but the trace holds only 1305 of its events".

## Cause

Nothing told a recorder that has stopped from a truncated file.

## Fix

A recorder writes `recording_stopped` at its limit, and that check then skips its node. Ignoring late receipts would have accepted any truncated file.

## Cost

A trace with that event has version 4, which earlier releases do not read. A file that they filled has no such event, and stays inconclusive. So does one whose disk became full.
