# A scripted `settle_under_load` ran without the load settings

- State: fixed
- Found by: an independent tester
- Test: `GivenSettingsTest.scriptedLoadCheckDefaultsToTheLoadSettings`

## Symptom

A script added a voter under load over a slow link. The bundled library reached its catch-up timeout, and got `no-progress`.

## Cause

A target claims progress under load only with `Target.getLoadSettings`, and only generated runs applied them.

## Fix

They are the defaults of a script with that step. A value that the file gives still wins, since a finding file must replay with
its own.
