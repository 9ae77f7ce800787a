# The manual's restore of one node failed on an abandoned backup

- State: fixed
- Found by: an independent model tester
- Test: None; the code is [deleted](../restore.md)

## Symptom

A cluster was restored from an older backup. One node was then restored from a newer backup with `--restored`.
It exited with status 3 at every start, although the manual said that it would catch up. If the other two had restarted, they answered 503.

## Cause

The backup holds committed entries that the first restore abandoned. The node stops on purpose, because it may have their only copy.
The server's manual named neither this case nor the step that follows.

## Fix

The manual now says which backups a restore abandons, and to move such a directory away. The code is unchanged, so the test passed before too.
Discarding the history automatically was rejected: after a restore from the wrong backup, it would delete acknowledged writes without an error.
