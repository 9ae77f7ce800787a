# Closing a file and an input stream of its channel blocked the run

- State: fixed
- Found by: an independent model tester
- Test: `RealJvmComparisonTest.closesChannelInputDuringCloseOfFile`

## Symptom

One thread closed a `RandomAccessFile` that syncs in `close()`, and another closed `Channels.newInputStream` of its channel.
The run was an error on JDK 17, and had no verdict after 75 s on JDK 25.

## Cause

Since dd1117cd, the file closes its channel, which calls the overriding `close` again. The sync suspended the thread under the JDK's real monitor.

## Fix

`ChannelOwner.closeChannel` makes the second call after the channel's `close` has returned, so it holds no real monitor.
The run still blocks if [the first thread closes the channel](channel-close-blocks-channel-input.md) and not the file.
