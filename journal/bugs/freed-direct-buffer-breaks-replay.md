# Two runs on Ratis 3.1.0 did not replay

- State: fixed
- Found by: [a benchmark](../second-upstream-score.md)
- Test: `RealJvmComparisonTest.overwritesFreedBuffersWithConstant`

## Symptom

With the seed 32001, run 150004 and the finding `mishandled-error-1c903b050b` did not replay to their trace digests.

## Cause

That release [frees a direct buffer and then flushes it](../ratis-at-scale.md), so its log gets whatever the real allocator has put there.
That explains one run. The other is unexplained.

## Fix

`invokeCleaner` overwrites a buffer with a constant, and leaves it to the collector. Keeping its content would replay too, but hide the library's bug.
`Unsafe` reads the buffer's private cleaner, so a slice is still refused.

Direct memory is now released later. Over 300 runs of Ratis with six clean stops each, on three threads, the peak resident size went from 1,072 to
1,095 MiB (one measurement each). The two original runs were not repeated, and a scripted stop of 3.1.0 did not reach the bug.
