# A sweep skipped all points before a profile's addressed fault

- State: fixed
- Found by: an independent tester
- Test: `SweepCompletenessTest.sweepsThePointsBeforeAndAtAnAddressedFault`, `SweepCompletenessTest.sweepsTheCallOfAnArmedFault`

## Symptom

One slow call in `addressed_faults` cut a sweep from 30 rows to 1, and a faulty library passed.

## Cause

A strategy saw only the points after the last addressed fault, since a parent run has seen the earlier ones. A profile's own
faults have no parent run. A call with a scripted fault was hidden too.

## Fix

A run without a parent shows all its points. Once the search adds a fault, the profile's faults need not be reached, and yield to
it at the same call. Faults that are chosen during a run still wait for the profile's faults.
