# A node that restarted at a new address lost its host name

- State: fixed
- Found by: an independent model tester
- Test: `SocketInterceptionTest.hostKeepsItsNameAndInterfaceAtANewAddress`

## Symptom

`getLocalHost().getHostName()` returned the address, so a correct server got `cannot-restart`.

## Cause

The new address was created without a name.

## Fix

It has the name of the first.
