# `cluster load` overstates the throughput of many clients

- State: fixed
- Found by: an independent model tester
- Test: `ClusterLoadCommandTest.dividesWritesByMeasuredDuration`

## Symptom

With 512 clients, a load of 10 s ran for 177 s, and reported 18 times the real rate.

## Cause

Running clients starved the creation of the others, and all writes were divided by `--seconds`.

## Fix

All clients and their threads are created before the first request, and the rate uses the measured duration.
With only the clients created first, the load still took 78 s.
