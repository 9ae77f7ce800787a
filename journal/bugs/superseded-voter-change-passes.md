# An unsaved change back to earlier voters passed after a restart and below `log`

- State: fixed
- Found by: an independent model tester
- Test: `ClientReplyTest.passesNoReplyForSupersededVoters`

## Symptom

A client was told that earlier voters were in force again, no such entry existed, and the trace passed.

## Cause

The index of the last acknowledged change was reset to 0 at each start, and was not kept below claim level `log`.

## Fix

At every level, the reply needs a configuration no older than the one that was saved at the node's start, or than its earlier
replies. Otherwise the trace is inconclusive.
