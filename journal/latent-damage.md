# Checks for latent damage

## The problem

Many mutants change behaviour in ten or more runs for each run that fails, because the harm needs a second event. A learner whose promotion arrived in a
snapshot never campaigned, and no campaign found it: its peers always did.

## The checks

| Check | Design | Rejected |
|---|---|---|
| A joint configuration is left | In every `settle`. It costs nothing unless one is saved | Waiting without writes: a library may leave at its next commit |
| Deleted files are closed | In every `settle`, for members, and only for the files that are deleted when it starts | Waiting until none is open: the wait's own writes delete more, so a library that closes late might never get there |
| A voter can lead | `settle_successor` gives it the newest log of a bare majority | A leadership transfer bypasses the decision to campaign. Dropping the others' vote requests is a fault, under which no progress is owed |
| Old messages after a restart | When a recovery ends, a sample of two messages of each kind and link arrives again | The last few messages: those are all appends, and arrive during the recovery, which ignores them |

## Results

Default campaigns, whole-process CPU seconds on a loaded machine:

| Mutant | Found in run | Seconds |
|---|---|---|
| `failed-transfer-keeps-snapshot-open` | 8 | 20 |
| `inherited-joint-configuration-never-left` | 252 | 38 |
| `learner-flag-stale-after-install`, three seeds | 157, 1,868, 695 | 21, 62, 41 |

A fourth seed had not found the last one after 1,424 runs. The replay of old messages shows no clear gain. Four mutants that involve a late message, with two seeds and 45 s each, were found in 7 of 8 trials with
`replay_percent: 100`, and in 6 with 0.

Four legal variants do the same work late. Built together, they passed 10,000 default runs.

Of the 14 earlier legal variants, 13 passed 2,000 runs each. `single-voter-change-without-joint` really lost an entry, now that runs pass through small groups: it went from A,B to A without
B's acknowledgement, and B later formed a quorum with an old copy of A. The variant now stays joint for a change to one voter.

That was not enough. Races that add a voter lost an entry again, once in 6,141 runs: A,D became A,C,D without A, D rolled back, and A and D elected A.
A quorum with unconfirmed voters shares two voters with each majority of its own set, but only one with a majority of an adjacent set. So the checker
was right. The variant now needs one voter more in such a quorum, and stays joint below three voters. It passed 25,000 runs, half of them with a rollback template.

## Housekeeping whose counter restarts

A fault cycle requested a snapshot after each repetition, which hid an automatic snapshot that never comes. Without the request, nothing
bounded the log. A target may now declare `BOUNDED_LOG`, and the entries after a node's snapshot are then one more resource of the cycle.

- A repetition used to save more entries than the node retains, often a whole interval. It now saves a sixth of one.
- The first version also judged files. That was a false alarm within 232 runs: a crash between each snapshot's publication and its compaction
  leaves a fresh snapshot and the whole log, in the good library too. Files stay with the cycles that request an uninterrupted snapshot.
- A check at every event, without a cycle, was not built. Any fault may legally delay a snapshot, so it would need a bound for each.
