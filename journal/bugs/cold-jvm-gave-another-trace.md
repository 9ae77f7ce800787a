# Parallel runs in a cold JVM twice gave another trace

- State: open
- Found by: campaigns on [Ratis](../new-user-trial.md) and [SOFAJRaft](../sofajraft-and-jgroups-targets.md)
- Test: none, because neither case was reproduced

## Symptom

An early run of a campaign had another trace digest than its replay, once on each target.

## Cause

For Ratis, probably a `Thread.yield` in `ConcurrentHashMap.initTable`, after a lost race for a dependency's static map. One added yield
gave exactly the wrong digest. For SOFAJRaft, a race in class initialization fits, without such evidence.

## Fix

Both races were removed. The bug counts as open because neither cure was shown. A campaign repeats a sample of its runs, and replays
each finding in a fresh JVM.

An independent model tester failed to reproduce it on 0.3.0. 24 cold campaigns of 24 runs, with 3 parallel tasks, had the results of one
thread (Ratis, SOFAJRaft and jgroups-raft; JDK 17 and 25). That is too few to exclude a rare race.
