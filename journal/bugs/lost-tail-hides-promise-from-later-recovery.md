# A recovery could lose an entry whose acknowledgement lay in a lost tail

- State: fixed
- Found by: a benchmark
- Test: `CausalPromiseTest`

## Symptom

With the tails before crashes removed, some traces of `log-dropped-before-snapshot-durable` passed. The leader had recorded the
acknowledgement, and had committed the entry that the recovery lacked.

## Cause

A promise from a gap counted only if its receiver then sent a message directly to the incarnation that broke it. In one run, the
message reached an earlier incarnation, which still had the entry. In another, only a chain through a third node ordered the two.

It was first taken for a regression, because the same benchmark showed no such pass on 0.3.0. That release had simulated other runs.

## Fix

Received acknowledgements and votes are propagated through the [graph of messages](stale-read-after-message-chain-passes.md), and bind
every later recovery from the same disk. On the campaign that showed the bug, 12 of 60 such traces passed before the fix, and none after it.
