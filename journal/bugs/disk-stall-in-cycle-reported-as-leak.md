# A disk stall in a fault cycle was reported as a leak

- State: fixed
- Found by: an independent tester
- Test: `LivenessCheckIT.diskStallInACycleIsNoLeak`

## Symptom

The bundled library got `resource-leak` while a script stalled the executor that writes its snapshots.

## Cause

The cycle sampled a node during the stall, and took the unchanged files of a stalled disk as stable.

## Fix

From the fifth repetition on, the cycle waits for the end of pauses, disk stalls and slow calls before it samples. Earlier
repetitions cannot report a leak.
