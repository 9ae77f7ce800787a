# Two runs on Ratis 3.1.0 did not replay

- State: open
- Found by: [a benchmark](../second-upstream-score.md)
- Test: `RealJvmComparisonTest.failsToReplayReadOfFreedBufferBecauseOfOpenBug`

## Symptom

With the seed 32001, run 150004 and the finding `mishandled-error-1c903b050b` did not replay to their trace digests.

## Cause

That release [frees a direct buffer and then flushes it](../ratis-at-scale.md), so its log gets whatever the real allocator has put there.
That explains one run. The other is unexplained.

## Fix

None. `MappedFiles.unmapBuffer` could overwrite a freed buffer and leave it to the collector. That delays the release of all direct
memory, and was not measured on a worker of 4 GiB. It would also have to tell a slice from its parent, since `invokeCleaner`
refuses a slice; no public method does that. The bundled release of Ratis flushes first.
