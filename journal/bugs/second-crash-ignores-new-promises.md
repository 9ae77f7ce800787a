# A sweep skipped second crashes after new promises

- State: fixed
- Found by: an independent tester
- Test: `SecondCrashSelectionTest.unchangedDiskGetsARunForEachNewPromiseThatItBreaks`,
  `SweepCompletenessTest.recoveryThatLeavesUnsyncedStateGetsACrashAfterItsNextPromise`

## Symptom

The deciding case passed a library that trusts an unsynced snapshot after a kill, acknowledges it, and loses it in a power loss at
its next storage call.

## Cause

Two filters compared only disks, on the premise that a recovering node promises nothing. The first call after the recovery can
follow an acknowledgement.

## Fix

Both filters compare the disk and the promises. A recovery is cached by its disk, and checked at every point. A recovery that
fails or violates is never a repeat of another, because the cluster may refute one and confirm the other. That costs more runs on
a faulty library.

That alone still passed the library with 3 of 8 seeds: the first call after a recovery need not follow the acknowledgement. So a
recovery that leaves unsynced state also gets a crash after each new promise, until the node owes all that it recovered.
