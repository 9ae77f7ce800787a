# The class-data archive was never recorded on JDK 25

- State: fixed
- Found by: a profile of [cold starts](../real-bugs.md)
- Test: `.ci/report`

## Symptom

Each command on JDK 25 started about a tenth slower than it could, without a message.

## Cause

JDK 25 also lists the classes of targets, with a source that is no file. The dump failed, and the launcher stored an empty archive.

## Fix

The launcher removes those lines. It prints a warning if a recording fails, and keeps its log.
