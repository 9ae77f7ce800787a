# A stall had one signature in the search and another in its replay

- State: fixed
- Found by: a campaign on Ratis, which ended with "did not replay to trace digest"
- Test: `NodeThreadsTest.stallHasTheSameMechanismOnAThreadOfARealPool`, on JDK 25

## Symptom

The search named a stall "appends are rejected". Every replay had the same trace digest, but named it "it threw IllegalStateException".
The finding could not be shrunk, and became an error. No release had this bug.

## Cause

An exception counts as the cause of a stall if its thread has ended, unless that thread belonged to a pool. On JDK 25 the stack trace of a
continuation continues with its carrier's frames. The search runs on a real `ThreadPoolExecutor`, so there every thread seemed to belong to a pool.

## Fix

Only the frames of a simulated pool count.
