# A correct library with a quota on its log got `no-progress`

- State: fixed
- Found by: an independent model tester
- Test: `MissedBugsIT.acceptsLeaderThatRefusesLargeCommandsUntilASnapshot`

## Symptom

A leader refused a command that would take its retained log above 4 MiB. Its successor had compacted its log, and accepted the command.

## Cause

[The check of refused sizes](refused-large-command-passes.md) assumed that admission depends only on the build and its settings.

## Fix

The check asks the leader for a snapshot before it repeats the command. That was [not enough](log-quota-still-gets-no-progress.md).
