# A node that started from a peer's data hid unsafe voter changes

- State: fixed
- Found by: an independent model tester
- Test: `TraceStartTest.checksTheEntriesThatANewNodeCopiedFromAPeer`

## Symptom

A change of two voters in one step passed if the seeded node was read first.

## Cause

Everything that a first incarnation recovered counted as formatted, and exempt.

## Fix

Formatted entries end before the first one that a leader is seen to create.
