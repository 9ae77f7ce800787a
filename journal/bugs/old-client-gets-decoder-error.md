# A client of 0.3.0 got a decoder error from an upgraded coordinator

- State: fixed
- Found by: an independent model tester
- Test: `CoordinatorTest.sendsNoStatusToOtherBuild`

## Symptom

`fleet list` of 0.3.0 printed `malformed CampaignStatus`.

## Cause

The status has further fields, and its two routes did not check the client's build.

## Fix

They refuse a request that names another build. So listing, downloading and auditing need the coordinator's build.
