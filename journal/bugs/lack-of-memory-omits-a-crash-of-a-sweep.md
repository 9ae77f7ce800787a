# A lack of memory in one pass of a sweep omits a crash

- State: fixed
- Found by: a model reviewer of the sweep, by reading
- Test: `FirstCrashSelectionTest.lackOfMemoryInOnePassOmitsNoCrashSilently`

## Symptom

With an `OutOfMemoryError` planted in one recovery of one pass, a first crash got a run in neither pass, and nothing reported the error.

## Cause

The second pass computes the first pass's selection again, and runs the rest. A recovery that ends in an error changes the selection, and a lack of memory need not recur.

## Fix

A first pass that meets such an error proposes the rest itself, so no second selection is needed. In a second pass, the error is the result of that run.

Making every such error the result was rejected. A recovery that allocates by a torn length would then cost all findings of the sweep.
A lack of memory can still add runs: the crash of that recovery gets one of its own.
