# A former voter set of two excused a second vote in other profiles

- State: fixed
- Found by: an independent model tester
- Test: `LostDiskVoteTest.exemptsASecondVoteOnlyIfTheCandidateMayHaveAPair`

## Symptom

Below claim level `log`, and with `by_coordinator`, a second vote after a lost disk passed long after the group had grown.

## Cause

Without a request that describes the candidate's log, any configuration of the past granted the exemption.

## Fix

The exemption follows the candidate's log at its request or, below `log`, the configurations since the index that it had applied.
