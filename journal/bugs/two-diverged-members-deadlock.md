# Two members that both need a rewind wait for each other

- State: fixed
- Found by: an independent model tester of the fixes
- Test: None; the code is [deleted](../replicated-ledger.md)

## Symptom

Two primaries crashed in turn, each with an unreplicated write. The first was then restored from a backup of its diverged state, and all members restarted.
The third was elected, but committed nothing in 150 s.

## Cause

`check-rewind` needs a standby that has caught up, and neither can before its rewind.

## Fix

The scripts of the PostgreSQL store are deleted. The replicated ledger has no clone and no rewind, and trusts no restarted disk until it has caught up.

## Earlier attempts

None. An attempt let a member rewind if a trusted standby was on a later timeline. The tester's script then passed, but the change was dropped:

- A later timeline does not prove that the standby has the member's commits. It may be an abandoned branch.
- `monitor-member` clones a standby whose log the primary has removed. During the other's rewind, only the primary would have the commits.
- It does not help two members on one timeline, which the test shows, nor a standby whose server Patroni keeps stopped until its rewind.

The first two points come from reading the code, and could lose data. The wait loses none.
