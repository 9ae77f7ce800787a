# The provider of the cached MD5 had no other algorithm

- State: fixed
- Found by: an independent model tester
- Test: `DigestCallsTest.providerHasTheOtherAlgorithmsOfTheJdk`

## Symptom

Code that asks MD5's provider for SHA-256 got `node-failed`.

## Cause

That provider has the name of the JDK's, and had one service.

## Fix

It delegates the other services to the JDK's provider.
