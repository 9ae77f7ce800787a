# The rest of a `.gz` file was skipped after a damaged member header

- State: fixed
- Found by: an independent model tester
- Test: `TraceReadingTest.refusesDataAfterTheLastReadableGzipMember`

## Symptom

A trace passed with 44 of 50 events read.

## Cause

`GZIPInputStream` reports the end of the stream if no valid header follows a member.

## Fix

Any byte other than zero after the last member is an error. Commons Compress does this too, but would add four jars to the class
path of every adapter.
