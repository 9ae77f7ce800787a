# A worker with a slow uplink resent one result for ever

- State: fixed
- Found by: an independent model tester
- Test: `SlowUploadTest.repetitionWaitsForBufferedBody`

## Symptom

At 64 kbit/s, a campaign stopped at a result of 38 kB.

## Cause

An upload counts as progress when the socket accepts it. The buffer took the whole body at once, and its transmission then exceeded
the timeout of 5 seconds in every attempt.

## Fix

The JDK's HTTP client cannot show what the peer has received. So the timeout grows each time that all coordinators have exceeded it,
by at most a second for each kB. A longer first timeout was rejected: a worker would lose its leases to one paused coordinator.
