# The final reads drop a key after one miss

- State: fixed
- Found by: an independent model tester
- Test: `ClientRequestsTest`

## Symptom

An isolated server refused a write but kept its value. The first final read went through another node, and the key was never read again, so the run passed.

## Cause

A key without an acknowledged write left the list of final reads at its first miss.

## Fix

Every key that a client tried to write stays in the list.

## Cost

A run with many failed writes makes more final reads.
