# Reports named causes that their trials did not show

- State: fixed
- Found by: a model that read sampled findings
- Test: `AttributorTest.failedSyncIsTheOneWhoseDataIsNeededEvenAfterARename`, `AttributorTest.lostVoteIsNotBlamedOnAnEffectThatOnlyMakesTheRecoveryThrow`, `AttributorTest.completedShortWriteDoesNotHideAnEarlierError`, `AttributorTest.errorOnAnotherFileLongBeforeAWindowIsOnlyASuspect`, `TrafficLogTest`

## Symptom

Nine of 50 sampled reports would have sent a maintainer to the wrong code. Their files were not kept, so each mechanism was
rebuilt in a test.

## Cause

A failed sync was matched by its path, which a rename changes, and no trial told two failed syncs apart.

A trial in which the recovery threw counted as a repair of a lost vote.

The completion of a short write cleared an earlier I/O error. `CauseIT` showed this one.

The last I/O error was blamed whenever no replay cleared it.

A leader that had not yet reported its leadership was read as "no node campaigns".

## Fix

The path follows renames, and a trial discards the bytes of each file in turn.

An effect whose loss only hides the symptom is kept in the trials, but is not blamed. Earlier attempts had either dropped such
effects or blamed them, and both failed.

The earlier error is restored.

An error on another file, after which the node has served its peers, gives the title "Cause unknown". Its signature stays, so that
mutes hold.

A node that sends appends is diagnosed as the leader.

A finding that had one of the other wrong causes gets the signature of the right one. Two suspicions have no reproduction: a
stall's title may name an unrelated earlier exception, and a `random:N` loss may make a torn write read as a missing sync.
