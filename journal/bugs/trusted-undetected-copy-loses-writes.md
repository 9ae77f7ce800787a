# `--trust-disk` on a volume snapshot loses an acknowledged write

- State: open
- Found by: an independent model tester
- Test: `known-bugs/trusted-undetected-copy-loses-writes/repro`

## Symptom

A bare majority of a lagging node and an undetected copy serves without a write that only the absent voter holds.

## Cause

No running node has the write, or any sign of it.

## Fix

None exists while the option does. The trusted disks equal those of a history without the write, in which they must serve.
