# TCP's timeouts ignored `getTimeScale`

- State: fixed
- Found by: an independent model tester
- Test: `TcpTransportTest.keepaliveAndConnectTimeoutFollowTheTimeScale`

## Symptom

With the time scale 100, a keepalive of 900 s took 25 hours of the node's clock, and a correct server got `no-progress`.

## Cause

The options and the kernel's timeouts were taken as the scenario's time.

## Fix

The keepalive and the timeouts of a connect and a transmission are divided by the time scale.
