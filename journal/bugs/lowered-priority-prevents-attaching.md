# A team cannot attach to its campaign after its highest priority was lowered

- State: fixed
- Found by: an independent model tester
- Test: `FleetSharingTest.attachesAfterHighestPriorityWasLowered`

## Symptom

The repeated `check` command is refused, although its campaign still runs.

## Cause

The priority was checked before the search for an existing campaign.

## Fix

Only a new campaign's priority is checked.
