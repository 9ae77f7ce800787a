# A gap of any length excused a leader's commit

- State: fixed
- Found by: a benchmark
- Test: `HiddenQuorumTest`

## Symptom

A leader appends an entry, lacks one event, and commits. A quorum needs two events, yet the trace passes.

## Cause

A gap made the log's end and the leadership unknown, whatever its length.

## Fix

Each append, notice and acknowledgement that the commit lacks must fit into a missing event. The count applies only where the node
is known to lead, since two missing events can deliver a later commit index and depose it.
