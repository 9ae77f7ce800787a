# Closing a channel and its input stream blocks the run

- State: fixed
- Found by: a code review
- Test: `RealJvmComparisonTest.awaitsConcurrentCloseOfChannel`

## Symptom

One thread closes the channel of a file that syncs in `close()`, and another closes `Channels.newInputStream` of that channel.
The run is an error. The test needs JDK 17.

## Cause

The channel calls the file's `close` under the JDK's real monitor. The JDK's input stream does not wait for
[the simulated monitor](concurrent-channel-close-blocks-run.md) first.

## Fix

`Channels.newInputStream`, `Channels.newReader` and a `Scanner` over a file's channel now wait for the simulated monitor before they close it,
as the output stream and the writer did. The channel's `close` is final, so the call cannot be deferred as for
[a close of the file](stream-close-blocks-channel-input.md).
