# A pause turned healthy runs into errors

- State: fixed
- Found by: an independent model tester
- Test: `SampledClockTest.countsSampledTimeButNotAPauseAfterTheLimit`

## Symptom

After SIGSTOP until a minute past the time limit, every run in progress had "outlasted the time limit".

## Cause

The minute was measured in real time.

## Fix

It is counted in samples, each of at most a second. The timeout of a child JVM is still real time, but its replay is repeated.
