# Release 0.2.0 exited with 3 on a correct library

- State: not a bug
- Found by: a benchmark
- Test: none, because the fault is in that release

## Symptom

One campaign with the seed 35101 and `-Xmx2g` had no verdict, and its output was not kept.

## Cause

A repetition for 900 s on one core, with the library of d1bc3433, also exited with 3. Its runs 17688 and 28092 exhausted the heap.
The first lies within the length of the original campaign.

## Fix

None is needed: a run that exhausts the heap is an `error` with its seed. What filled the heap was not examined.
