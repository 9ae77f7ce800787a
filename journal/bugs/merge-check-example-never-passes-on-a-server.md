# The example of a merge gate could never pass on a whole server

- State: fixed
- Found by: an independent model tester
- Test: none; the refusal was checked with `check examples/merge-check.yaml --target raft-server`

## Symptom

It exited with 3 after its search.

## Cause

It includes a sweep of installs, which the claim level `CLIENTS` does not report, and required a crash in one.

## Fix

Such a sweep is refused before the first run. The example says to remove the `include`, and requires only supported situations.
