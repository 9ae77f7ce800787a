# A constant of another enum that an enum registers is lost

- State: fixed
- Found by: an independent model tester
- Test: `RealJvmComparisonTest.reportsEscapeIfEnumRegistersConstantOfOtherEnum`

## Symptom

An enum's constructor put a constant of another enum into a static collection of an isolated class. Every node saw an empty collection.

## Cause

An enum's initializer has only a temporary copy of isolated fields. `DiscardedWrites` looked only for that enum's own constants in it.

## Fix

A constant of any enum that is added to a collection or an array is an escape, which names the class to list in `sharedClasses`. One in a plain
field is not, because a cached logger has a level. [Other values](remaining-jdk-differences.md) are still lost.
