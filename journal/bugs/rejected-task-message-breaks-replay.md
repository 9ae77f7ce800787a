# The message of a `RejectedExecutionException` differed between equal runs

- State: fixed
- Found by: an independent model tester
- Test: `JdkLeakTest.textOfALambdaHasNoAddressOrIdentityHashCode`

## Symptom

A server that sends that message to its client failed the check of determinism.

## Cause

`Object.toString` of a lambda, an array or a class of the JDK holds a real identity hash code, and a lambda's name holds an address.

## Fix

Concatenation, `append`, `valueOf` and `toString` give a lambda a stable name and the simulated hash code.

Doing so for arrays and plain objects was undone. A conversion inside the JDK, as by `String.format`, is not redirected, so a token had two texts and correct code was blamed.
A trace that holds such a text fails the check of determinism.
