# An intact voter acknowledges entries of a restored majority without storing them

- State: fixed
- Found by: an independent model tester
- Test: None; the code is [deleted](../restore.md)

## Symptom

Two of three voters were restored from backups and trusted. The third had compacted its log beyond the backups.
All three were confirmed, and a later write was lost when the leader was killed.

## Cause

A follower took every entry below its base for one that it held, whatever the term.
The restored voters could also use a term again, so that different entries had the same index and term.

## Fix

A follower stops if an entry or snapshot of the current leader conflicts with its committed history. The error says to empty its directory.

That check alone misses a reused term, which takes only one election after the backup.
So the election of a trusted node that has not known a leader raises the term by a random amount between 2^20 and 2^21.
For an untrusted candidate, see [untrusted-candidate-reuses-term](untrusted-candidate-reuses-term.md).

A first attempt raised the term at the start. The trusted nodes then had different terms, and `startElection` failed on the lower one.
