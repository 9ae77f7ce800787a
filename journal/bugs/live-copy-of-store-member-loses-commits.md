# A file copy of a running store member was promoted, and lacked commits

- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: None; the code is [deleted](../replicated-ledger.md)

## Symptom

A standby was restored from a `tar` archive during which a checkpoint had happened. It caught up, was confirmed, and as the primary had 0 of 100 rows.

## Cause

A disk was judged only by its log position. The copy replayed from the later checkpoint over the earlier table files.

## Fix

`check-data-directory` marks a directory as suspect if its file times show a copy, and it has no `backup_label` and no clean shutdown.
A member of three clones once the others commit without it; an only member refuses, and names the cause.
The first version [discarded intact directories](intact-directory-discarded-after-chown.md), and [missed a restore in place](in-place-restore-starts-torn-copy.md).

Cloning after every unclean stop was rejected: a power loss would discard all three disks. Copies made under 0.3.0 have no identity, and a copy during which the server was stopped looks clean.
