# An interrupt did not end a virtual thread's socket call

- State: fixed
- Found by: an independent model tester
- Test: `SocketInterceptionTest.interruptOfVirtualThreadClosesItsSocket`

## Symptom

A server that cancels its calls to a silent peer with `shutdownNow` got `no-progress`.

## Cause

Every wait of `java.net` ignored interrupts, as it does on a platform thread.

## Fix

On a virtual thread, an interrupt closes the socket and throws `SocketException: Closed by interrupt`, in `connect`, `accept`, a read and a write.
