# A night with about 670 findings had no verdict and no finding files

- State: fixed
- Found by: an independent model tester
- Test: `CampaignTasksIT.noMergeTransfersTheFilesOfAFinding`

## Symptom

With 700 Ratis findings, the last merge failed three times. The campaign was `failed`, and `--attach` downloaded nothing.

## Cause

The last merge read the evidence of every finding and put it into one `report.html`, about 100 kB each. An upload may have 64 MiB.

## Fix

Each finding has [its own page](../finding-pages.md), which its Shrink task stores. The last merge writes an index.
