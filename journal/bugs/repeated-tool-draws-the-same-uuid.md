# A repeated backup tool draws the same UUID, and a correct library is blamed

- State: fixed
- Found by: an independent model tester
- Test: `RestoredClusterIT.repeatedToolDrawsAnotherUuid`

## Symptom

A correct tool that creates `backup.UUID.tmp` was killed and repeated. The second call failed with `FileAlreadyExistsException`, reported as `backup-tool-failed`.

## Cause

Every tool process had the incarnation number 0, which seeds its random draws, and its clock started at virtual time 0. Formatting used the same number, also for the spares of a restored cluster.

## Fix

Each tool process of a run has a number of its own. Its clock starts at the cluster's time, and at least a second after the previous tool's end. The wall clocks of a restored cluster start after that of the last tool. Formatting in a restored cluster uses the negated cluster number.

## Cost

The traces of runs with a backup changed.
