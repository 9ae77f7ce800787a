# `validate` calls a server's proven data loss inconclusive

- State: open
- Found by: the change's author; confirmed by an independent model tester
- Test: `RestoreIT.lostEntriesNeverPassAndFailToBeViolationBecauseOfOpenBug`, whose last assertion is expected to fail

## Symptom

A server restarts without entries that its own trace shows as durable. With the trace on the storage's file system, which is the
default, the verdict is `inconclusive`. It is never a pass. With `--trace-output` on another file system it is a violation.

## Cause

To avoid a [false alarm](volume-snapshot-with-trace-false-alarm.md), the recorder writes the `disk_origin` `unknown` at each such start.
That is needed only for promises that a peer's trace shows. A volume snapshot rolls back the node's own trace too, so that cannot contradict the disk.

## Fix

Not made. It needs a new `disk_origin`, under which only the node's own recorded events bind its recovery. Such a start takes its
number from the clock, because peers may have seen the numbers that a rollback erased. The validator then cannot tell whether an
unrecorded start on an empty disk lies between two recorded ones, so the event must also name the previous incarnation.
