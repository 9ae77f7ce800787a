# The deciding case had a resent request only with some seeds

- State: fixed
- Found by: [a comparison with a reference sweep](../sweep-skipping.md)
- Test: `DecidingCaseIT.crashInAResentRequestIsSwept`

## Symptom

With some seeds, the deciding case passes `overlap-truncated-then-rewritten`. With one of them, the reference sweep found its lost entry.

## Cause

The mutant truncates only if the leader resends entries, which depends on when B restarts. The reference crashed B at its fifth read of a snapshot.
The sweep has a crash with that disk and those promises, but at another time, and B then never truncates.

## Fix

The last profile of the deciding case now causes the resent request. B acknowledges an entry that cannot commit, and receives it again.
The sweep crashes B at each of those calls, after its install and after each restart. The mutant is found with each of the seeds 1 to 16.
With the seed 1, the bundled library has 4,320 runs instead of 4,106.

A sweep still covers one timing of its script. No finite sweep covers all timings; that is the job of generated runs.

Two changes of the sweep itself were tried and undone:

| Attempt | Result |
|---|---|
| Second crashes for equal first crashes at different virtual times | 41% more runs, and still a pass |
| A downtime between 1 ms and the election timeout, drawn for each first crash | Still a pass with the seeds 2 and 3 |
