# A trace that began inside an incarnation was checked against no voters

- State: fixed
- Found by: an independent model tester
- Test: `TraceStartTest.checksQuorumsByTheVotersOfASavedSnapshot`

## Symptom

After log rotation, a commit without a quorum, an election without votes and snapshots with different voters passed.

## Cause

Only a recovered snapshot supplied voters that no recorded log gave. The gap also excused the votes of the next election.

## Fix

A saved or installed snapshot supplies them too, also for the recorded entries before it. A trace that shows the voters at no
saved entry is inconclusive.
An expired gap hides no vote of a later term.
