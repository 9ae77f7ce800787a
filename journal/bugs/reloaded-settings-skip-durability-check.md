# A running coordinator accepted `synchronous_commit = off` after a reload

- State: fixed
- Found by: an independent model tester who compared the code with its dependencies' documents
- Test: `PostgresLedgerCheck.refusesSettingThatReloadTurnsOff`, `failsCommitWhoseWaitForStandbyIsEndedByReload`

## Symptom

Results were acknowledged after the reload, and a crash of PostgreSQL lost one.

## Cause

The check ran when a connection was opened, but a reload changes open sessions too.

## Fix

The check saves `pg_conf_load_time()` in its session. After each commit that value is compared again. If it has changed, the commit counts as failed,
and the pool reconnects. This costs one round trip for each transaction, and one retry for each reload.

The first idea was to check before the commit. That misses a commit that already waits for its standby: clearing `synchronous_standby_names` releases it without a warning.
