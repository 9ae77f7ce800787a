# A refusal that quotes the written value gives one bug many signatures

- State: fixed
- Found by: an independent model tester
- Test: `ClientLevelTest.laterReadsTellBugsWithOneSubCaseApart`

## Symptom

A server that applied a write and refused it with "cannot store VALUE" had five findings in six runs.

## Cause

The signature masked numbers and node names, but not the random letters of a value.

## Fix

It also masks the key and each value.
