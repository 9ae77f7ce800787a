# A script with a low bandwidth blamed the bundled library

- State: fixed
- Found by: an independent model tester
- Test: `SlowTransmissionTest`

## Symptom

A scripted install with chunks of 1 MiB and `network: {bandwidth: 1MB}` got `no-progress`.

## Cause

One chunk occupied the link for five election timeouts. [An earlier fix](bandwidth-false-alarm.md) refused only generated profiles with such sizes.

## Fix

A stall is inconclusive, and names the settings, if a message in the second half of the wait takes over half an election timeout and
over a heartbeat interval. A script with such messages that does progress still passes, and the safety rules still apply.
