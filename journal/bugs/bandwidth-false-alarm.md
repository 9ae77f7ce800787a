# Generated sizes ignored a given bandwidth

- State: fixed
- Found by: an independent tester
- Test: `GivenSettingsTest.noMessageTakesLongerThanAHeartbeatInterval`

## Symptom

The bundled library got `no-progress` with `network: {bandwidth: 1MB}`.

## Cause

The generator drew chunks of megabytes, each of which occupied a link for several election timeouts.

## Fix

Drawn chunks and values fit in one heartbeat interval, and large states in a bounded number of such chunks. A generated profile
whose given sizes cannot fit is refused. The seed version is 4.

The first attempt refused scripts too. Two existing scripts use slow chunks on purpose and pass, so scripts are left alone.
