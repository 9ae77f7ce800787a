# Two threads that close one channel block the run

- State: fixed
- Found by: an independent model tester
- Test: `RealJvmComparisonTest.awaitsConcurrentCloseOfChannel`; `returnsResultOfRareCall`, with `closeStreamWithChannel`

## Symptom

Two threads close the channel of a stream that syncs in `close()`. The run is an error on JDK 17, and blocked for at least five minutes on JDK 25.
It passes with 0.3.0.

## Cause

Since e3b50be6, `SimulatedChannel.implCloseChannel` closes the stream under the JDK's real `closeLock`. The sync suspends the first thread there.

## Fix

`close` is final, so the real monitor stays. `ChannelOwner` holds a simulated one too, for which the stream, a call of the channel's `close`
and `Channels.newOutputStream` wait first. A second `close` that comes from other code of the JDK, such as reflection, still meets the real
monitor, as under any other monitor of the JDK. Undoing the call of the stream's `close` was rejected: it would drop a correct library's sync.

The same commit closed a stream's descriptor before the channel called an overriding `close` again, so a write or a sync there failed.
The order is now the JDK's.
