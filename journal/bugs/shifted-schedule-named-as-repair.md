# A finding named a repair that does not repair it

- State: fixed
- Found by: a trial of the release on Ratis
- Test: `AttributorTest.preemptionThatOnlyShiftsTheScheduleIsNoRepair`

## Symptom

A lost entry was reported with "passes with no preemption at any of 57 sites". A campaign of 1,000 runs on its scenario found it eight times without preemption.

## Cause

The control was 13 schedules without preemption, all of which passed. But the scenario fails in under 1% of its schedules, with or without preemption.
Nothing measured the rate with preemption, so the control could not fail. For a single method, the control was not the named change either: it removed all preemptions.

## Fix

The repair needs six failures among up to 96 other schedules with the named preemptions, and none among twice as many without exactly those.
If preemption has no effect, that happens at most once in 729 findings. A rarer race keeps its preempted sites as suspects, and has no repair.

The other repairs were read for the same mistake. They change the disk of one recovery, which runs alone, so no schedule shifts.
