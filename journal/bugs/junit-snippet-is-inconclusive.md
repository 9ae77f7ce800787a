# The manual's JUnit test was inconclusive on its own adapter

- State: fixed
- Found by: an independent model tester
- Test: `ShippedFilesTest.junitSnippetOfTheManualIsPartOfTheExampleTest`, `ReplicaCrashTest.survivesCrashes`

## Symptom

`checkCampaign(500)` threw `IllegalStateException` on the adapter of `examples/adapter`. With 100 runs it passed.

## Cause

The default campaign asks for snapshots and voter changes, which that library lacks. The verdict was right.

## Fix

The manual passes the example's `campaign.yaml`, which turns them off.
