# Teams with one configuration name share a history of findings

- State: fixed
- Found by: an independent model tester
- Test: `FleetSharingTest.keepsHistoriesOfTeamsApart`

## Symptom

Two teams check their own builds with `nightly.yaml`. `/findings` shows one series, in which each team's findings are absent every other night.

## Cause

A series was named by the target and the configuration alone.

## Fix

The team is part of that name.
