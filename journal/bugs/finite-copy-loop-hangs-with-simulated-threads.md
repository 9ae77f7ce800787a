# A finite loop of copies was a hang

- State: fixed
- Found by: an independent model tester
- Test: `SchedulingTest.finiteLoopOfCopiesIsNoHang`, `InterceptionTest.chargesLittleForSmallCopies`

## Symptom

Draining an array of 300 KB with `System.arraycopy`, which takes 0.44 s, exceeded the loop budget.

## Cause

[The cost of copies](computation-escapes-work-budget.md) ignored the cache, and also applied to simulated threads, whose loops are no hangs.

## Fix

Copies cost nothing again, so an endless loop of them is an error. A first fix made small copies cheaper, which only moved the limit.
