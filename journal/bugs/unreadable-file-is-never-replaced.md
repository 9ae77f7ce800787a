# A replica never replaces a file whose read fails

- State: fixed
- Found by: an independent model tester
- Test: `ReplicatedDatabaseTest.replacesUnreadableFile`

## Symptom

A bad sector usually gives a read error, and not wrong bytes. Every transaction of the leader that needed such a file failed, although both peers had it.
A follower kept it for ever, and so still counted as a copy.

## Cause

Only a wrong hash counted as damage.

## Fix

A file whose last read failed is fetched again, and replaced by a rename. It is not deleted first: a transient error,
such as a lack of file descriptors, could otherwise delete the copies of all replicas.
