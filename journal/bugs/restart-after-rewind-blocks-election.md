# A restart of the primary right after a rewind stopped the store

- State: fixed
- Found by: an independent model tester
- Test: None; the code is [deleted](../replicated-ledger.md)

## Symptom

A former primary was rewound under load, and its successor restarted at once. All three members ran, but the store committed nothing.

## Cause

The rewound member accepts no connection until it has streamed the log up to the end of the rewind. That needs a primary,
and the election needs the member's position.

## Fix

The fix of [another bug](rewound-member-never-rejoins.md) ends this wait too: the member moves its directory aside, and counts as empty.

A review found a gap in the argument that this loses nothing. A standby acknowledges commits as soon as it streams, even before
it accepts connections. So the discarded directory could hold the second copy of a commit. That loss was not reproduced;
it also needs the primary's disk to fail.

Until its rewind is complete, a member now streams under a name that `synchronous_standby_names` does not list.
It therefore acknowledges its first commit one Patroni cycle later.
