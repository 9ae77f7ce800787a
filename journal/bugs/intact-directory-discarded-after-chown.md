# After `chown -R`, a crashed store member discarded or refused its own files

- State: fixed
- Found by: an independent model tester of the fixes
- Test: None; the code is [deleted](../replicated-ledger.md)

## Symptom

With one old disk beside it, the store lost 100 of 100 rows. An only member did not start.

## Cause

The first [check for file copies](live-copy-of-store-member-loses-commits.md) took a new change time for proof of a copy, and discarded the directory as soon as two unconfirmed members answered.

## Fix

A suspicion costs no data. The directory takes part in elections, loses ties, and is replaced only after the other two have committed without it.
A `chown` is forgotten at the next checkpoint. Until then, an only member [still refuses](restore-with-cp-starts-torn-copy.md) to start after a crash.

At first a suspect standby waited for a confirmed one. The new test showed two suspect standbys that waited for each other.
