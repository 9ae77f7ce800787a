# `cluster load` omits an outage that lasts until its end

- State: fixed
- Found by: an independent model tester
- Test: `LoadStatisticsTest`

## Symptom

A cluster without a quorum for the last 14 of 16 s had no outage.

## Cause

Only gaps between two acknowledged writes were measured.

## Fix

The start and the end of the load are bounds too. A status request first loads the client's classes.
