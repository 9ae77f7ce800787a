# An export of a copy of a running node of 0.5.0 can lack writes

- State: open
- Found by: an independent model tester of [the fix for this release's copies](later-term-hides-missing-entries-of-copy.md)
- Test: `MixedCopyExportTest.deposedLeaderReplacesMissingEntriesOfVersionTwoBecauseOfOpenBug`

## Symptom

The files of a running node were copied one by one across a change of leader, and exported beside the deposed leader's directory.
Of 2,291 exports of such mixed copies of 0.5.0, 16 lacked acknowledged writes, with no warning. Stopped nodes are not affected.

## Cause

The copy's `acknowledged-index` shows that entries are missing, but not their term. The deposed leader's uncommitted entries reach that index, and count as their replacement.

## Fix

None can tell the cases apart. A follower whose log lost its end, beside the leader that has those entries, has the same files, and that export is whole.
Refusing both would refuse the ordinary repair of a damaged directory of 0.5.0. Copies of this release record the term.
