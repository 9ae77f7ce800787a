# A server's worker with a backlog is taken for a busy loop

- State: fixed
- Found by: a campaign on `raft-server`, in which 3 of about 5,000 runs took over 400 CPU seconds
- Test: `LongLoopTest.workerKeepsUpWithTheRequestsThatItsNodeHasRead`

## Symptom

After a long partition, a correct follower answers only some heartbeats, and its calls time out. The run goes on for minutes, until a progress check
is repeated at processor speed.

## Cause

At claim level `CLIENTS`, a worker that handles queued messages records no event. It reads the clock for each, so it looked like a loop that polls.
It was slowed below the rate of new messages, and so never blocked again, which would have ended the suspicion.

## Fix

Each byte that a node reads from a socket pays for some iterations of its threads' loops. See [the options](../cost-of-a-run.md#busy-loops).
