# With simulated sockets, closing a stream over a file's channel can block the run

- State: fixed
- Found by: an independent model tester
- Test: `SocketInterceptionTest.streamOfFileChannelAwaitsConcurrentClose`

## Symptom

The [repaired deadlock](channel-close-blocks-channel-input.md) of a concurrent close returned for `Channels.newOutputStream` with `sockets=simulated`.

## Cause

The replacement for sockets passed other channels to the JDK, and not to the replacement for files.

## Fix

It passes them to `StreamCalls`.
