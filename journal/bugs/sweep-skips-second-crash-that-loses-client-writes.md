# Below claim level LOG, a sweep skips the second crash that loses an acknowledged write

- State: fixed
- Found by: a tester of what the search skips
- Test: `SecondPassTest.lastOfSeveralEqualSecondCrashesIsRun`, `FirstCrashSelectionTest.lastOfSeveralEqualFirstCrashesGetsAllSecondCrashes`

## Symptom

After it has cut a torn tail, a mutant acknowledges each batch before its sync. A complete sweep of one voter passed at `STATE_MACHINE`, `VOTERS` and `MESSAGES`,
although two crashes in its scope lose an acknowledged write.

## Cause

Below `LOG`, an acknowledgement to a client is no bound on a recovery, so the recovery alone looks correct. Of the crashes with one outcome the first was run, which preceded the write.

## Fix

The [second pass](sweep-skips-second-crash-that-changes-only-memory.md) has the saved and answered operations in its key, and the branches of the first recovery. Of equal crashes, first or second, it takes the last, which follows every promise that an earlier one does.
That needs no record of the promises, so it holds for any number of voters.
