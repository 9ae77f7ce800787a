# A loop that advances in the library's shared state was reported as endless

- State: fixed
- Found by: an independent model tester
- Test: `LongLoopTest.loopThatAdvancesInASharedObjectIsInconclusive`, `loopThatAdvancesInASharedFieldOfTheLibraryIsInconclusive`

## Symptom

A long loop was `node-hung` if it advanced only in an enum's constant or static field, in any static field of a library without threads, or behind the first 100,000 objects of a dependency's static field.

## Cause

No node owns the first two, so the compared state omitted them. The hash of a dependency's objects was cut off, and still counted as proof.

## Fix

`SharedReadRewriter` also reports reads of those fields, for an enum only if it has a mutable field or a constant with a body. All objects share one hash, which proves nothing if it is cut off.
