# Two nodes ran on one directory

- State: fixed
- Found by: a documented limit, which an independent model tester reproduced
- Test: `DirectoryLockTest.refusesSecondNodeInThisProcessAndInAnother`

## Symptom

Two processes on one directory both acknowledged commands, and one command was missing after a restart.

## Cause

The library took no lock. The second recovery replaced the segment to which the first node was appending.

## Fix

A start and `formatStorage` lock the file `lock` before they change anything. A POSIX lock ends when the process closes any
descriptor of the file, so a refused second node in the same JVM would have released the lock of the first. It fails earlier, on a
lock of the directory itself, which the JVM tracks.
