# `validate` took quadratic time in ignored vote requests

- State: fixed
- Found by: an independent model tester
- Test: `ValidationWorkTest.allocatesLinearlyInIgnoredVoteRequests`

## Symptom

242,000 events took 23 CPU seconds. The report was disputed as speed work, but time must not grow faster than the job needs.

## Cause

Each request copied an immutable list of all earlier ones.

## Fix

The list is linked. The same trace takes 2.2 CPU seconds.
