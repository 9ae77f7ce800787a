# A member that returned to 0.3.0 is refused at its second upgrade

- State: not a bug
- Found by: an independent model tester
- Test: `LastBatchRecoveryTest.stopsOnShortenedLogWithoutIntactSlot`, for the refusal and its repair

## Symptom

An upgraded member returned to 0.3.0 on an empty directory. Its next start on 0.4.0 stopped, because `acknowledged-index` was missing.

## Cause

Release 0.3.0 adopted the stamp of 0.4.0 from its peers. Such a stamp tells recovery that the index must exist.

## Fix

None: the library supports no downgrade, and the refusal loses nothing. One start with `StartMode.RESTORED` opens the directory.
