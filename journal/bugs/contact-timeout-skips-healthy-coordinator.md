# `check` gave up without trying the healthy coordinator

- State: fixed
- Found by: an independent model tester
- Test: `CoordinatorTest.triesEveryCoordinatorBeforeGivingUp`

## Symptom

With one of two coordinators paused, `check` and `fleet cancel` could exit with 3 after one request.

## Cause

One request could outlast the whole contact timeout.

## Fix

A request gets at least as many attempts as there are coordinators. If all are paused, the command gives up later than
`--contact-timeout`.
