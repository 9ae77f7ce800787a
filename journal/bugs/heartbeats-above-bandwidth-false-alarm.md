# A script whose heartbeats exceeded its bandwidth blamed the bundled library

- State: fixed
- Found by: an independent model tester
- Test: `SlowTransmissionTest`

## Symptom

`{network: {bandwidth: 400}, steps: [{wait: 300s}]}` got `no-progress`.

## Cause

A heartbeat took 80 ms, and one was sent every 50 ms. [The earlier fix](scripted-bandwidth-false-alarm.md) counted only messages above 100 ms.

## Fix

A stall is also inconclusive if a message other than a chunk takes a heartbeat interval. A long queue alone excuses nothing, because
that would hide message storms. Five bandwidths from 640 to 2,000 pass.
