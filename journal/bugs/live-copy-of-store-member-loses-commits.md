# A file copy of a running store member was promoted, and lacked commits

- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `StoreRestoreCheck.clonesMemberWithUnusableDirectory`

## Symptom

A standby was restored from a `tar` archive during which a checkpoint had happened. It caught up, was confirmed, and as the primary had 0 of 100 rows.

## Cause

A disk was judged only by its log position. The copy replayed from the later checkpoint over the earlier table files.

## Fix

`check-data-directory` records two file times that no tool copies. A directory with other times, no `backup_label` and no clean shutdown is not started.
A member of three clones once the others answer; an only member refuses, and names the cause.

Cloning after every unclean stop was rejected: a power loss would discard all three disks. The cost is that a consistent file copy of a killed server is
refused too, until its identity file is deleted. Copies made under 0.3.0 have no identity, and a copy during which the server was stopped looks clean.
