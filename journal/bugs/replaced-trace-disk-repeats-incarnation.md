# A node that loses its storage and its trace repeats incarnation numbers

- State: open
- Found by: an independent model tester
- Test: `known-bugs/replaced-trace-disk-repeats-incarnation/repro`

## Symptom

`validate` refuses the files that were collected from the old disk together with the new file. Without the old ones, the trace passes.

## Cause

Both counts of starts were on that disk, so the node counts from 2 again.

## Fix

None was tried. The node has no state from which to continue the count, and no record says which disk came first.
