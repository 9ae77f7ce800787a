# A busy wait on a map takes minutes, and so does a real hang

- State: open
- Found by: an independent model tester
- Test: `known-bugs/map-busy-wait-takes-minutes/repro`

## Symptom

A wait of 100 ms on `map.get(key).matches(...)` passed after 220 s on a loaded machine, and after 5 s with 0.3.0.
A real hang that 0.3.0 reports after 23 s had no verdict after 12 minutes.

## Cause

`LoopMeter` takes a loop with calls and no recognized poll for a computation. A JDK call costs 2 units, however long it takes.

## Fix

Commit dd1117cd took a loop for a computation only if it also changed state. That caused [a false alarm](finite-jdk-loop-becomes-stall.md), and was undone.
Undoing the fix for [loops that advance in a callee](loop-in-callee-becomes-stall.md) would restore a false alarm too.
