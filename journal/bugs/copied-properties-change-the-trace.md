# An unrelated `-D` option changes the trace of a loop over a copy of the properties

- State: open
- Found by: a model review of [the fix for listings](listing-of-properties-hides-races.md)
- Test: `RunIndependenceTest.unrelatedPropertyAddsPointsToALoopOverACopyBecauseOfOpenBug`

## Symptom

A threaded library copies the system properties, and iterates over the copy. One more option adds preemption points, which shifts the later switches.

## Cause

The copy is an ordinary collection, so the sandbox cannot tell its iterator from any other.

## Fix

None. Turning preemption off after a copy was tried, and [hid races](listing-of-properties-hides-races.md). Hiding an option from the listing would drop the configuration of a library that computes its names.

A finding file lists each option without which its trace differs under `finding.needed_properties`, and is not fixed while one of them is missing or changed.
