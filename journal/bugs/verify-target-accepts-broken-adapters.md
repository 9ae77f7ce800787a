# `verify-target` accepted broken adapters

- State: fixed
- Found by: an independent tester
- Test: `TargetVerifierIT`

## Symptom

It passed adapters that decode no granted vote, declare `CLEAN_STOP` without `stopNode`, or share a static buffer between parallel
runs. It printed `passed` for a transfer that it could not observe.

## Cause

It compared only kinds of messages, checked two capabilities, and ran its seeds one at a time.

## Fix

It requires a granted vote and an acknowledged index, checks clean stops and learners, and repeats its seeds on four threads. A
check without a visible event is `uncovered`. Whether the parallel pass hits a race depends on the timing, so a campaign keeps its
own check of determinism.
