# The page's replay command omitted an edited library

- State: fixed
- Found by: an independent model tester
- Test: `CheckedInputsIT.thePageOfAnEditedInstallationReplaysElsewhereAndFromPrevious`

## Symptom

The command of `report.html` passed in a colleague's checkout.

## Cause

It named the bundled target if the jars were under `HOME/targets`, which is where `./crashpoint` builds an edited library.

## Fix

The command always names `builds/ID`.
