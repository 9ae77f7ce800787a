# `fleet runs` crashed on a task that a worker had refused

- State: fixed
- Found by: an independent model tester
- Test: `FleetIT.makesNoRunWithSystemPropertyThatCampaignLacks`

## Symptom

`fleet runs` threw `ClassCastException` for the task of a worker with other system properties.

## Cause

It cast every stored result to that of a search, but this one is a failure.

## Fix

It repeats such a task in full, like one without a result.
