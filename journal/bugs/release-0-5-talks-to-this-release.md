# The manual said that releases 0.5.0 and 0.6.0 refuse each other

- State: fixed
- Found by: an independent tester of the Raft library
- Test: `PeerReceiverTest.refusesHelloOfPreviousRelease`, `MixedCopyExportTest.startConvertsDirectoryOfPreviousReleaseToVersionThree`

## Symptom

A node of 0.6.0 served beside nodes of 0.5.0, and its directory started on 0.5.0. All 750 writes survived.

## Cause

The sentence was written when every release had raised a message and a file version.

## Fix

The peer protocol has version 4, so servers and coordinators of the two releases refuse each other. The upgrade procedure is unchanged.
A first change had only corrected the manual.

`acknowledged-index` has version 3 from the first start, and the hard state from its next write, so release 0.5.0 refuses such a directory.
Before that, its `cluster export` ignored `missing-entries`, and so saved an incomplete copy without a warning.
