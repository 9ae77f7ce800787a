# Without threads, the library saw the checker's heap size

- State: fixed
- Found by: an independent model tester
- Test: `HostIndependenceTest.processPropertiesAreConstants`

## Symptom

A library that sizes a buffer from `Runtime.maxMemory` had violations that did not replay.

## Cause

Only the rewriter of threaded targets replaced heap sizes and management beans.

## Fix

`ManagementCalls` applies in every mode. The name and id of the checker's thread, and its CPU time, are constants too.
