# A sweep judges the replaced disk of a host by an empty state

- State: fixed
- Found by: a model review of the code
- Test: `ReplacedDiskCheckTest`

## Symptom

With several groups, a step replaced a node's disk before it had recovered from a sweep's crash. The sweep of the correct library was then inconclusive: "node B alone does not recover correctly".
No group's recovered state was judged. A false pass was suspected, and not seen: a wrong state got the same answer as a correct one.

## Cause

Recovery alone judges such a crash. For a host it returns an empty state, beside the state of each replica. The sweep compared that empty state with the promises of one group.

## Fix

`ReplacedDiskCheck` judges each replica, and its workload, by the model of its group, and combines the answers.
