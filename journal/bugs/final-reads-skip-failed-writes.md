# A refused write of a new key could take effect unnoticed

- State: fixed
- Found by: an independent model tester
- Test: `ClientLevelTest.finalReadsFindARefusedWriteOfANewKey`

## Symptom

A server that stored each large value and then refused it passed.

## Cause

The final reads covered only keys with an acknowledged write. Only keys that are written once have large values, and nothing else
reads those.

## Fix

They cover every key that a client tried to write. A key without an acknowledged write is dropped once a read has found it absent.
