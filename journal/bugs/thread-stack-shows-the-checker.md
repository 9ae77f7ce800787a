# A thread's own stack differs between a search and a replay

- State: fixed
- Found by: an independent model tester, with an adapter for Berkeley DB JE 18.3.12
- Test: `ThreadStackTest`

## Symptom

Two of 15 signatures of a campaign did not replay, and were reported as errors. For one scenario, `check` always gave a violation and `replay` a pass.

## Cause

On a continuation, `Thread.getStackTrace` included the frames of whatever ran the simulation. A library that loops over them meets a different number of
preemption points. The first guesses were the discarded log, the page pool and the search's listeners; all gave one digest. Thirty more frames below the run gave another.

## Fix

A thread's stack is filtered like that of an exception. The scenario then has one digest at both depths.
[A related leak](exception-stack-shows-the-checker.md) was in targets without sockets.
