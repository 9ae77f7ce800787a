# An interrupt left the socket of a channel with a cancelled key open

- State: fixed
- Found by: an independent model tester
- Test: `RealSocketComparisonTest`, with `SelectorPrograms.interruptBlockedChannelWithCancelledKey`

## Symptom

A program cancels a key, makes its channel blocking, and interrupts the thread that reads it. On loopback, the peer sees the end of the stream at once.
In the simulation, it saw nothing until the next selection. No release had this bug.

## Cause

Since [the fix of closes](sockets-differ-after-shutdown.md), a registered channel keeps its socket unless a thread is blocked in it.
The JDK closes the channel while the interrupted thread is still blocked. The simulation closes it after that thread's wait has ended.

## Fix

An interrupted wait also closes the socket.
