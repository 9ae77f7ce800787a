# A class nested in an enum was shared between nodes

- State: fixed
- Found by: an independent model tester
- Test: `RealJvmComparisonTest.initializesClassesOfEachNodeLikeRealJvm`

## Symptom

If an enum's constructor called a static `void` method of a nested class, or used one of its fields, all its static fields were shared
by all nodes and survived crashes.

## Cause

`EnumRegistries` guessed from the declarations of the nested class, and decided for the whole class.

## Fix

It follows the calls into the nested class, and shares only the fields that they reach. Class outlines contain the methods of nested
classes with static state for this. If the nested initializer reads a shared field, the other fields may be views of it, and stay shared.
