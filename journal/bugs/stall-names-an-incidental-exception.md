# A stall's signature can name an exception that is not its cause

- State: open
- Found by: the fix of [misnamed I/O errors](finding-names-the-wrong-io-error.md)
- Test: `NodeThreadsTest.stallNamesAnIncidentalExceptionBecauseOfOpenBug`

## Symptom

A node refuses every read. If an unrelated thread also throws and catches an exception each second, the stall's signature names that exception. The violation is real, and its report calls the mechanism an observation.
A finding with the title `Cause unknown` can likewise name an I/O error that only preceded it.

## Cause

No replay can omit an exception of the library, so `StallDiagnosis` names the most frequent one that lasts through the stall.

## Fix

None. A stall of replication already ignores [an exception that an apply has followed](harmless-exception-names-stall.md). That rule does not extend to other stalls:
an exception that fails each read also recurs between applies. Applied to every stall, that rule removed the incidental exception, and also the true cause in three other cases of `NodeThreadsTest`.
Omitting the exception would give all such bugs one signature, so that one mute hides the others.
