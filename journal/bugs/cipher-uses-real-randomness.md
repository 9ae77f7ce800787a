# `Cipher.init` drew its nonce from the real machine

- State: fixed
- Found by: an independent model tester
- Test: `JdkLeakTest.cipherDrawsFromTheNodesRandomSource`

## Symptom

Two replays of one script had different digests, and no error named the call.

## Cause

The overloads without a `SecureRandom` use the JDK's own.

## Fix

`Cipher.init` and `Signature.initSign` get the node's random source. `java.rmi.server.UID` is an escape.
