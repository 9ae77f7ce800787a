# A campaign passed with too few enlarged runs

- State: fixed
- Found by: an independent tester
- Test: `RequiredRunsTest.scaledShareIsMetWithoutASuitableSmallRun`, `NightIT.smallRunsAreRepeatedAtFullSize`

## Symptom

40 runs with `search.enlarged_percent: 10` had 3 full-size ones. The test had been given settings that hid this.

## Cause

A task enlarged only its own runs, and dropped its share if none suited.

## Fix

Such a task tries fresh seeds until one suits. The restored test still failed: a run that ends with two voters cannot be given an
install. Such runs are not enlarged.

Carrying the shortfall to later tasks was rejected, since a short campaign plans all its tasks at once.
