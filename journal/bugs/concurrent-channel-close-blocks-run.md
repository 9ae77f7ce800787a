# Two threads that close one channel block the run

- State: open
- Found by: an independent model tester
- Test: `known-bugs/concurrent-channel-close-blocks-run/repro`

## Symptom

Two threads close the channel of a stream that syncs in `close()`. The run is an error on JDK 17, and blocked for at least five minutes on JDK 25.
It passes with 0.3.0. The test needs JDK 17.

## Cause

Since e3b50be6, `SimulatedChannel.implCloseChannel` closes the stream under the JDK's real `closeLock`. The sync suspends the first thread there.

## Fix

None was tried yet. The stream must be closed outside that monitor.
