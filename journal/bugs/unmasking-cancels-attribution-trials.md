# A crash window was blamed for damage that needs no crash

- State: fixed
- Found by: an independent model tester
- Test: `MaskTest.anUnmaskingEndsOnlyTheMasksBeforeIt`

## Symptom

With short reads, a SOFAJRaft follower received a damaged snapshot and was killed before it restored it. The finding was a
`crash-window` that "passes with a crash before the rename". Without any crash, the node restored the same damaged bytes.

## Cause

The attribution omits a crash or an I/O error by adding a mask to the scenario. A crash that the search chooses in a masked run has an
`unmask-node` mask, which ended every mask of its node, also the trial's. The replay "without the crash" thus still crashed. The
trials without I/O errors, and the masks that a merge check adds for the old build, ended in the same way.

## Fix

An unmasking ends only the masks that are listed before it. A campaign appends it after the masks of frequent findings, so its runs
are unchanged. The case above is now `wrong-snapshot-data`, which needs no crash.
