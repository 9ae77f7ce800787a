# "namespace" excused an exception

- State: fixed
- Found by: an independent tester
- Test: `ExemptionTest.falseReturnValueExemptsNoWordThatOnlyContainsAStorageTerm`

## Symptom

After a failed `File.mkdir`, a much later "unknown namespace" was excused.

## Cause

"space", "disk" and file names were matched as substrings.

## Fix

They are matched as whole words.
