# The manual said that releases 0.5.0 and 0.6.0 refuse each other

- State: fixed
- Found by: an independent tester of the Raft library
- Test: none; only the manual changed

## Symptom

A node of 0.6.0 served beside nodes of 0.5.0, and its directory started on 0.5.0. All 750 writes survived.

## Cause

The sentence was written when every release had raised a message and a file version.

## Fix

The manual says which releases refuse each other. The upgrade procedure is unchanged.
