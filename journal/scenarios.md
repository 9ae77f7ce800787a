# Every run is a list of steps

## Problem

A run must be reproducible from a short seed, shrinkable to something that a person can read, and
expressible by hand.

## Options

- **Fault rates**, as in FoundationDB and TigerBeetle. The seed is the whole description, but nothing
  can be removed from it, and a rare chain such as "lag, change voters, compact, return" must arise by
  chance. Not built.
- **A recorded list of scheduler decisions.** Shrinks in principle, but has thousands of entries and
  means nothing on another build. Not built.
- **Steps**, generated from the seed in episodes, with rates only for message and disk noise. Chosen.
  A scripted scenario, a generated run and a finding are one type, and the shrinker deletes steps.

A seed holds the shrinker's edits (kept steps, simplified settings), not the shrunk scenario, so the
seed of a finding and its file have the same trace digest, in about 65 characters.

## Deleting a step moves the crash

An edit changes which call is the third rename. Faults are therefore addressed by phase, file role,
call kind and occurrence, and when an edit loses the violation the shrinker probes the calls of the
same kind for it again. With that, the median finding of the catalogue had 3 steps and 1 crash.

Two mistakes: moving the fault to another node made a sweep of B report D, and the identity edit
turned a count of 0 into 1, so a finding seemed not to replay. Both are fixed; the shrinker also keeps
the data and voters answers.

## Steering an election

`elect` drops the leader's messages and the other nodes' vote requests. That is only message loss, so
it needs no hook in a library and cannot make a run illegal.

## Grouping

An id is the rule, the model's sub-case, and for an exception its class and library method. Three
different recovery bugs shared one id because one method threw for all of them, so the first four plain
words of a library's own message were added. Line numbers would separate more, but change with every
edit. The crash site was left out: one missing sync shows at dozens of sites.

## A false alarm in the final checks

The check that a voter with a replaced disk counts in a quorum again raised an alarm on the good
library in 2 of 20,000 runs. The checker was wrong. With four voters the quorum also needed a third
node, whose disk (10 ms syncs, one entry a segment) was 900 entries behind, and the check's own write
every heartbeat kept it there. The rule is unchanged, but it now waits without traffic until every
voter's log is durable, and the liveness bound grows with the log's length times the sync latency.
