# Any I/O error excused an exception that said "resync failed"

- State: fixed
- Found by: an independent tester
- Test: `ExemptionTest.falseReturnValueExemptsNoWordThatOnlyContainsAStorageTerm`

## Symptom

A node handled a failed `File.mkdir`, and a minute later threw `follower resync failed`. The campaign passed.

## Cause

The text `sync failed` counted as the message of every injected error, even inside a word.

## Fix

It counts only as whole words, and only after a failed sync of a file, which is what `FileDescriptor.sync` reports with that text.
