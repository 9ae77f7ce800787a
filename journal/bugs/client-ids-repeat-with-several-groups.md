# With several groups, `createClient` gets the same id twice

- State: fixed
- Found by: an independent model tester
- Test: `ClientResultIT.clientIdsAreUniqueAmongGroups`

## Symptom

Each group numbered its clients from 1, although an id must be unique in the run.

## Cause

The counter belongs to one group.

## Fix

The high 32 bits of an id hold the group's id, which a group that is created again does not repeat.
