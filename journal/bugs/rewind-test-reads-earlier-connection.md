# The rewind test sometimes judged a connection from before the rewind

- State: fixed
- Found by: CI
- Test: None; the code is [deleted](../replicated-ledger.md)

## Symptom

On a loaded machine, the test reported that a rewound member had streamed under its synchronous name.

## Cause

If Patroni cannot read the local timeline, it starts the diverged server before it rewinds it. The test took that connection for the first one
after the rewind. The logs show that the later connection had the right name.

## Fix

The test judges the first connection after the server's start that follows the rewind.
