# A short campaign passed without a run of a profile of low weight

- State: fixed
- Found by: a code review
- Test: `RequiredRunsTest.generatedProfileWithASmallWeightIsRun`, `RequiredRunsTest.generatedProfileThatExceedsTheRunCountPreventsAPass`

## Symptom

With the weights 10,000 and 1, ten runs passed and never used the second profile.

## Cause

The [earlier fix](scripted-profile-never-runs.md) covered only scripts and fixed scenarios.

## Fix

A profile whose share is below ten runs gets one first, and any profile without a run is a shortfall. The built-in campaign is exempt,
since the user named none of its profiles. A first run for every profile was simpler, but broke the exact shares and changed the runs of long campaigns.
