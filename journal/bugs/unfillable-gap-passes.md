# `validate` passes some traces that no filling of their gaps explains

- State: open
- Found by: a benchmark
- Test: `known-bugs/unfillable-gap-passes/repro`

## Symptom

A follower lacks one event, then acknowledges an unsaved entry that it did not hold. That needs an append and a notice of
durability, yet the trace passes.

## Cause

Each rule asks only whether a gap can hide what that rule needs, so one missing event can excuse two rules.

## Fix

Partly fixed: old gaps expire, and the hidden events of elections and [commits](short-gap-excuses-commit.md) are counted. An exact
answer needs a search of all fillings, which grows exponentially with the gap.

The first reproduction had an acknowledgement and a campaign that each needed a notice. It is rejected now: if a message needs a
vote that only one missing event can have stored, that event hides nothing else (`SingleGapTest`). The first version of that fix
took a queued append request for proof of a leadership, and raised a false alarm in a test.

Of the 32,768 contradictory traces with one dropped event in `GapEnumerationTest`, 10,940 were not rejected before that fix, and
9,923 after it. The benchmark's remaining passes have many different shapes, most with two or more missing events.
