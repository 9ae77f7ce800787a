# The load check ran without the settings that it needs

- State: fixed
- Found by: an independent tester
- Test: `GivenSettingsTest.loadCheckNeedsTheLoadSettings`

## Symptom

The bundled library got `no-progress` if a profile gave `catch_up_election_timeouts`.

## Cause

The generator kept the profile's value, but still planned a check that the target claims only for another value.

## Fix

Such a run gets no load check. If the profile also gives `traffic.load_percent`, the file is refused. Overriding the value would
test another configuration than the file names.
