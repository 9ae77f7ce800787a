# Signatures, and what a mute grants

## Problem

With one muted bug and an unchanged jar, a larger campaign reported two new findings. So did a harmless edit, or a lost
output directory. With `full-window-never-freed` muted, a build that also had `chunk-request-for-lower-offset-ignored` and a
timer edit passed.

## Options

| Option | Result |
|---|---|
| Code hashes, contexts and replays on a finding's first build (0.2.0) | Deleted. Behaviour cannot prove that two failures are one bug, and the comparison failed open |
| A mute must supply a build with the fix | Not built as a feature: `check --library FIXED` already is that |
| A mute turns `violation` into `known-violations` | Built. A coarse signature can now cost a missed alert, but never a pass |

## What a signature holds

Tuned on campaigns of 400 to 600 runs, 46 of them with findings.

| Choice | Evidence |
|---|---|
| One method, not one of each of three classes | The callers split J4 of jgroups-raft in two |
| The innermost method that is not static | The innermost is `FileUtils.move` or `FileUtils.delete` for most of Ratis |
| The file role | It separates the users of one helper. It also splits `snapshot-published-unsynced` in two, which a group joins |
| No later action in a mishandled error, unless it removes data | `failed-truncation-ignored` had one signature for each next write |
| A stall's mechanism without its problem | With the problem, `full-window-never-freed` had three signatures for two mechanisms |
| The site of a window stays | Without it, most of the rare signatures would go, but every bug that recovers wrong voters would be one. Not built |

Two rare signatures were wrong attributions. A lost deletion counted as a window when an earlier deletion was lost too.
A kept snapshot counted as the repair of lost entries, because effects were dropped in list order, not newest first.

## Twenty pairs

With seed 20270108, no legal edit gave a new signature, and every second mutant did. Wrong guess: that rare signatures would
cause the misses. Six edited builds did not exit with 4 for other reasons:

- In three, the muted bug did not recur in 1,000 runs.
- In two, a message storm reached a run's event limit, which is inconclusive.
- In one, a probe failed on a node that the cluster excused, as it had data of a damaged peer. That is no longer a refutation.

A run used to confirm one violation of its probes and defer the others, unless they were muted. A deferred one makes a
campaign inconclusive, so it now defers only those whose symptom it has itself reported.

## `fixed`

A finding file that ended before its faults passed. Counts of steps and faults in its header would have refused edited files
too, so it has an end marker. Older files have none; their seed tells how many faults they had. A rerun also tries 100
variants, because a timer edit alone makes many scenarios pass.
