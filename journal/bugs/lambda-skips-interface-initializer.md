# A lambda does not initialize its interface

- State: fixed
- Found by: an independent model tester
- Test: `RealJvmComparisonTest.initializesClassesOfEachNodeLikeRealJvm`, with `initializeInterfaceOfLambda`

## Symptom

With threads, what the initializer of a functional interface registered was missing in a node that only created a lambda.

## Cause

The JVM initializes an interface with a default method together with the lambda's class. That class is generated, so it was not rewritten.

## Fix

`StaticFieldIsolation` runs those initializers where the lambda is created.
