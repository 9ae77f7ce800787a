# Two members that both need a rewind wait for each other

- State: open
- Found by: an independent model tester of the fixes
- Test: none yet; the tester's script showed it

## Symptom

Two primaries crashed in turn, each with an unreplicated write. The first was then restored from a backup of its diverged state, and all members restarted.
The third was elected, but committed nothing in 150 s.

## Cause

`check-rewind` needs a standby that has caught up, and neither can before its rewind.

## Fix

None was tried yet. The member on the earlier timeline could be rewound first, while the other keeps its copy of every commit.
