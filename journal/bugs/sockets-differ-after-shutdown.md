# Simulated sockets differed from Linux and the JDK after a shutdown or a close

- State: fixed
- Found by: seeded random programs on loopback and in the simulation
- Test: `RealSocketComparisonTest.randomProgramHasResultsOfRealLoopback`, and four programs of `SelectorPrograms`

## Symptom

About a third of the programs had another result in the simulation. There were seven differences, on JDK 17 and 25 alike.

| Case | Real | Simulated |
|---|---|---|
| Both directions of a connection have ended | The key is ready for every operation of interest | It was never connectable |
| A selected key's connection has ended | Its ready set is replaced | The set accumulated |
| Data arrives after `shutdownInput` and `shutdownOutput` | The connection is reset | The data was accepted |
| A blocking channel with a cancelled key is closed | The peer sees nothing until the next selection | It saw the end at once |
| A non-blocking write follows `shutdownOutput` and a reset | It consumes the error, so a read returns -1 | The read threw |
| A read follows a reported reset and `shutdownInput` | It returns -1 | It threw |
| A closed channel's `socket()` is shut down | `ClosedChannelException` | `SocketException` |

A library that spins on such a key, or waits for such a close, passed.

## Cause

Only hand-written programs compared the two. The model of the kernel did not know of `shutdownInput`, and had `POLLHUP` only after an error.

## Fix

`TcpEndpoint` holds the state of both directions, and the channels follow the JDK in the other cases.

Two results differ between the JDKs, and the simulation has that of JDK 25. On JDK 17, `Socket.isClosed` stays false after a refused connect,
and the connect of a closed blocking channel throws `AsynchronousCloseException`.

The first version of the test failed once in 5,000 programs. With a timeout of 1 ms, a preempted `accept` times out before its system call.
An accept that must succeed now has no timeout, and such a read is repeated.
