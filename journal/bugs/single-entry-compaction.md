# A library that compacts single entries may get `incoherent-recovery`

- State: not a bug
- Found by: a trial with Copycat
- Test: `ModelSearchTest.findsACounterexampleWithoutOneGuard`

## Symptom

The read-back of such a log has holes. Copycat's findings were not triaged.

## Cause

A trace cannot tell a compacted entry from a lost one, and the checked state depends on every command.

## Fix

None. Without the rule, the search finds a recovery that is not one history. Such a library must run with that compaction off, or
limited to entries that a snapshot covers.
