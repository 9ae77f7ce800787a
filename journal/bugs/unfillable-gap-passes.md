# `validate` passes some traces that no filling of their gaps explains

- State: open
- Found by: a benchmark
- Test: `known-bugs/unfillable-gap-passes/repro`

## Symptom

A leader appends an entry, lacks one event, and commits. A quorum needs two events, yet the trace passes.

## Cause

A gap makes the log's end unknown until the next append, whatever its length. Only special cases use the length.

## Fix

Partly fixed: old gaps expire, and hidden votes are counted. A violation right beside a gap can still pass. An exact answer needs
a search of all fillings, which grows exponentially with the gap. Without `step`, a read cannot be compared with another node's
reply at all.
