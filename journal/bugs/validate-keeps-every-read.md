# `validate` needed heap for each read

- State: fixed
- Found by: an independent model tester
- Test: `CausalReadRulesTest`

## Symptom

A trace with 400,000 reads and one write ran out of memory with the manual's heap and 8 MiB more.

## Cause

`CausalReadRules` kept every answered read until the end of the trace.

## Fix

Only a node's first stale read is reported. So a read is omitted if its call follows no later receipt, and its state is no older, than that of the node's previous kept read.
