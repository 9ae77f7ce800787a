# A finding that a run showed was marked `fixed`

- State: fixed
- Found by: an independent model tester
- Test: `BaselineChainIT.anUnconfirmedViolationKeepsItsEarlierFindingOngoing`

## Symptom

After a partial fix, a baseline finding's own scenario passed, but the search found its signature again. The confirmation failed, so the
finding was `fixed` and left the baseline. The next campaign passed.

## Cause

Earlier findings were compared only with confirmed findings. A failed shrink task and a group that `--fail-fast` skipped had the same effect.

## Fix

They are compared with the findings of every search and rerun, from `CampaignState.listObservedFindings`.

Such a finding is carried with the unshrunk scenario of the run that showed it. With its earlier one, the next campaign marked it `fixed`.
