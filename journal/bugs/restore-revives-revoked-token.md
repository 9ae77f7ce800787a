# A restore revives a revoked token

- State: fixed
- Found by: the project's own list of limits
- Test: `RestoredTokensTest`

## Symptom

A team's token that was revoked after the backup worked again after the restore.

## Cause

Revocations are rows of the ledger.

## Fix

A restore from a backup, or from the directories of a minority, revokes every team's token, and says so. The operator must create new ones.
No program sees a restore of SQLite or PostgreSQL, so the manual's procedure has that statement. An import keeps the tokens, since it cannot tell an old copy from the current ledger.

An independent model tester then showed that a replica which had restarted with an empty disk counted towards the majority. The restore now counts
the distinct ids of the nodes that are not catching up.
