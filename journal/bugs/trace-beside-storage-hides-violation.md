# `validate` calls a server's proven data loss inconclusive

- State: fixed
- Found by: the change's author; confirmed by an independent model tester
- Test: `DiskPositionTest`, `RestoreIT.lostEntriesAreAViolationWithTheTraceBesideTheStorage`

## Symptom

A server restarts without entries that its own trace shows as durable. With the trace on the storage's file system, which is the
default, the verdict is `inconclusive`. It is never a pass. With `--trace-output` on another file system it is a violation.

## Cause

To avoid a [false alarm](volume-snapshot-with-trace-false-alarm.md), the recorder writes the `disk_origin` `unknown` at each such start.
That is needed only for promises that a peer's trace shows. A volume snapshot rolls back the node's own trace too, so that cannot contradict the disk.

## Fix

The recorder follows such a start with `disk_position_read`, which names the last event of its own that the storage had seen. If a trace is inconclusive,
`OwnTraceCheck` validates each such node alone, with only its events before that position, and with the disk as retained.

A new `disk_origin` alone was the first idea. It blames a correct node if a start on an empty disk went unrecorded, or if a collector has kept the
events that a volume snapshot erased. The position covers both.
