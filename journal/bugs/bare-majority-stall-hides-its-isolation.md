# A stall of a bare majority does not say that a node was isolated

- State: fixed
- Found by: an independent model tester
- Test: `ClientLevelTest.majorityThatDependsOnOneNodeStalls`

## Symptom

`verify-target` on Berkeley DB JE reported no service within 60 s "without faults", for a script of one write. The log showed closed connections.
The leader had been isolated ten times for 6 s, which was too short for an election with JE's default connect timeout.

## Cause

The message omitted the isolation, which is part of the final check and not of the scenario.

## Fix

The message names the isolated nodes, and the count and length of the isolations. The signature is unchanged.
