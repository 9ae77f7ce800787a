# A sweep of a whole server skipped the second crashes that lose acknowledged writes

- State: fixed
- Found by: an independent model tester
- Test: `SecondCrashSelectionTest.withoutAReportedStateTheLastCrashOfEachOutcomeIsRun`

## Symptom

A server acknowledged writes without a sync after it had repaired its log. The sweep passed.

## Cause

Such a server reports no state, so its recovery alone always looks right. A power loss after an acknowledgement leaves the files of an earlier crash, and was skipped.

## Fix

Of the crashes with one outcome the last is run, and its key has the number of operations that the clients had ended.
