# `validate` needs several times the heap that the manual states

- State: fixed
- Found by: an independent model tester
- Test: `ValidationHeapIT`

## Symptom

A trace of 83,000 writes and 1.07 million events failed with 96 MiB. The manual asked for 50 bytes for each send and receipt.

## Cause

Each pass collected 250,000 events for a cache, also if the trace was too long for it. Earlier passes kept a record of every command. The figure also omitted the history, which has an entry for each write.

## Fix

The cache is bounded by the heap and dropped when it overflows, and only the current pass keeps its records. The manual states the cost of a write.
