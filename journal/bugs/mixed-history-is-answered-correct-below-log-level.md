# Below claim level LOG, a mixed history with abandoned voters is answered "correct"

- State: fixed
- Found by: an independent model tester
- Test: `ReadBackBelowLogTest`

## Symptom

B recovered the installed snapshot, followed by entries of an earlier term and their voters. The deciding case passed, with correct data and voters.

## Cause

The rules for a read-back existed twice. The lower one compared only indexes, and took the voters from any entry.

## Fix

`ReadBackCoherence` holds what one read-back decides, for every level: the order of terms, and a commit index or state beyond the history's end. At level `MESSAGES`, an unsaved entry may not precede an entry whose leader held the saved one. The expected voters ignore the entries from a conflict on.
Where level `LOG` could reject and no known fact decides, the answer is unknown. Such a read-back may be a correct library's, such as one that ignores the entries below its snapshot, or has truncated its log for a later leader.
