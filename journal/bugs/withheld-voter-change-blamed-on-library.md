# A voter change that the checker withheld counts as a stall, or as requested

- State: fixed
- Found by: an independent model tester
- Test: `BackupRestoreIT.withheldVoterChangeIsNoStall`, `BackupRestoreIT.withheldVoterChangeIsInconclusive`

## Symptom

After two of five voters had lost their disks, `check_steady_state` and `settle_under_load` reported `no-progress` for a correct library
in 8 of 8 runs. In the same state, `change_voters` with `until: requested` passed in 12 of 12 runs without making a request.

## Cause

The checker withholds a change in which lost disks would be no minority, until those nodes have caught up and report quorum eligibility.
No caller learned of that. A library need not report eligibility, so the request could be withheld for good.

## Fix

Each caller that judges a change asks for the cause. `check_steady_state` then does not require or cover the removal, and the other two steps are inconclusive.
The check of a change in an idle cluster was not affected, since it skips clusters with a lost disk.
