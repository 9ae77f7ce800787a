# `validate` passes some traces that no filling of their gaps explains

- State: open
- Found by: a benchmark
- Test: `known-bugs/unfillable-gap-passes/repro`

## Symptom

A follower lacks one event, then acknowledges an entry and campaigns. Each needs its own notice of durability, yet the trace
passes.

## Cause

Each rule asks only whether a gap can hide what that rule needs, so one missing event can excuse two rules.

## Fix

Partly fixed: old gaps expire, and the hidden events of elections and [commits](short-gap-excuses-commit.md) are counted. An exact
answer needs a search of all fillings, which grows exponentially with the gap.
