# A finite loop took seconds of virtual time

- State: fixed
- Found by: an independent model tester
- Test: `SchedulingTest.finiteLoopTakesLittleVirtualTime`

## Symptom

A hash over a 1 MiB buffer, or 20,000 clock reads, gave a correct library `no-progress`.

## Cause

Every long loop counted as a busy wait, whose suspensions grow exponentially.

## Fix

`LoopShapes` recognizes loops that move a counter or cursor. `LoopMeter` suspends those no longer than a real processor would
take, for up to about 0.5 s of computation. A busy wait with a counter costs more real time as a result.

Applying that rate to all loops was rejected: a library that busy-waits would run no faster than real time.
