# A restore revives a revoked token

- State: fixed
- Found by: the project's own list of limits
- Test: `RestoredTokensTest`, `RestoredSqliteTokensTest`, `PostgresLedgerCheck.restoreOfDumpRevivesNoToken`

## Symptom

A team's token that was revoked after the backup worked again after the restore.

## Cause

Revocations are rows of the ledger.

## Fix

A restore from a backup, or from the directories of a minority, revokes every team's token, and says so. The operator must create new ones.

An independent model tester then showed that a replica which had restarted with an empty disk counted towards the majority. The restore now counts
the distinct ids of the nodes that are not catching up.

SQLite and PostgreSQL at first had only a statement in the manual. Now the table `token_store` names something that a backup lacks, and each start and each import compares it.

| Store | It names | After a restore |
|---|---|---|
| SQLite | A file beside the ledger, which lists the revoked tokens, and is synced before each revocation commits | Those revocations are repeated. If the file is missing or another ledger's, all tokens are revoked |
| PostgreSQL | The cluster's `system_identifier`, and the transaction that wrote the row | The row has another `xmin` or cluster, so all tokens are revoked |

The cost is new tokens after `pg_upgrade`, or after a move of `ledger.db` alone. The inode of `ledger.db` would not do, since `cp` keeps it and ext4 reuses it.
The rollback of a whole volume and a physical PostgreSQL backup restore all that a coordinator can read. A backup of 0.5.0 equals a ledger that is being upgraded. These keep the manual's statement.
