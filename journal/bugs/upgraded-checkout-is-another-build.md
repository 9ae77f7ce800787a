# A checkout that was upgraded in place was another build

- State: fixed
- Found by: an independent model tester
- Test: `CheckoutScriptIT.aRemovedSourceLeavesNoOutputOfItsModule`

## Symptom

A coordinator from a new clone of the same commit refused its worker.

## Cause

Maven keeps the directories and resources of removed sources, and they enter the jars, whose bytes are the build's id.

## Fix

`./crashpoint` deletes a module's `target/` if one of its source directories, or the root POM, has changed. Hashing only the
classes was rejected, because resources change behaviour too.
