# Findings of a target with sockets did not replay

- State: fixed
- Found by: a campaign on Ratis with its own gRPC
- Test: `SocketInterceptionTest.encodedExceptionHasNoFrameOfTheJdkOrTheScheduler`

## Symptom

Six findings of a campaign of 48 runs ended as errors, because a replay gave another trace digest.

## Cause

Ratis sends exceptions with their stack traces. These held the frames below the thread scheduler, which differ between a search
and a replay, and the frames of the JDK. The trace holds the length and a hash of each socket write.

## Fix

With `sockets=simulated`, `getStackTrace`, `printStackTrace` and serialization show only the target's own frames.
