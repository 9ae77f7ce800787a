# Netty's HTTP encoder could not be initialized in the simulation

- State: fixed
- Found by: the first run of `--target raft-server`
- Test: `RaftServerTargetIT.passesEveryCheckOfVerifyTarget`

## Symptom

Every HTTP connection was closed, and the run reported a stall of a correct server.

## Cause

Each incarnation runs its static initializers again, as a method with another name. Netty 4.2 searches its stack for `<clinit>`
before it allocates a static buffer, and throws if there is none. The later `NoClassDefFoundError`s had no cause.

## Fix

Stack traces show that method as `<clinit>`, and the `NoClassDefFoundError` has the first failure as its cause.
