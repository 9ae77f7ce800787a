# In an upgrade, the new build's client calls servers of the earlier build

- State: fixed
- Found by: an independent model tester
- Test: `ClientLevelTest.clientsKeepTheEarlierBuild`

## Symptom

A release added a request type that its client used. With `--upgrade-from`, it got `no-progress`, although upgrading the servers first works. A release that broke deployed clients passed.

## Cause

Client processes always ran the build under test.

## Fix

They run the build on which the nodes start.
