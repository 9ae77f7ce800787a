# Below claim level LOG, the voters are "unknown" after a loss that cannot hold a configuration

- State: fixed
- Found by: a tester of [the fix for lost durable entries](lost-durable-entry-is-answered-correct-below-log-level.md), which caused it
- Test: `ReadBackBelowLogTest.requestedChangeLeavesVotersUnknownOnlyIfAReceivedEntryCanHoldIt`, `ClaimLevelAgreementIT.sweepAnswersUnknownOnlyIfACrashCanLoseAWrittenInstall`

## Symptom

In the deciding case on SOFAJRaft, a power loss removes B's log, and B recovers its old snapshot with the voters A,B,C.
87 rows that had answered "correct" for the voters answered "unknown", although B had received no entry after the voter change.

## Cause

Every membership request before a node's last input counted as an entry that it may have lost, even where decoded messages show that it received no such index.
A sweep also answered "unknown" for the voters whenever a process kill kept more history, whatever the voters of that history.

## Fix

A request's entry follows the saved history that its leader held. It counts for a follower only if the follower can have appended a higher index.
The cluster's saved index is no such bound, since a deposed leader appends below it.

A sweep compares the voters of the history that a kill keeps. It now does so if either answer is "correct"; before, only a correct answer for the data led to that comparison.
That can cost one more recovery for a run whose data is unknown or incorrect.

83 of the 87 rows answer "correct" again. In the other four, a kill keeps a snapshot with other voters.
