# The fifth blind score

The goal was 23 of 24 new mutants within 300 CPU seconds each, in 0.4 of the time of release 0.2.0.
The result is 20 of 24 at 0.33. The release finds the same 20, so this version is faster on this set and finds nothing more.

## Method

A model wrote `mutants/reported-5` from public reports, without sight of the checker. The `Kind` lines are
model-labelled. All diffs applied unchanged, and the set was scored once.

The checker and the library were those of commit d1bc3433. Both versions got the same jars, and had filled their caches on
`ack-before-log-sync`. They ran alternately on a 32-core AMD EPYC virtual machine, with one pinned core a trial:

    benchmarks/detection --program PROGRAM --set reported-5 --variants recovered-state \
      --seeds 1 --first-seed SEED --cap CAP --jobs 24

The seed 35101, with a cap of 300, is the blind score. The seeds 35102 and 35103 had a cap of 60. The host was busy during 35102.

Each round also ran the unpatched jar, with the same seed and cap. This version passed all three. The release passed two, and exited with
status 3 on the seed 35101; that output was not kept. A repetition on a slower core passed the 10,772 runs that it reached, about half as
many as the round's other campaigns, so the cause is unknown.

## Each mutant

CPU seconds of the whole process with the seeds 35101, 35102 and 35103. A dash is a miss, which costs twice the cap.
The rule is that of this version's blind finding.

| Mutant | d1bc3433 | 0.2.0 | Rule |
|---|---|---|---|
| `acknowledgement-covers-unverified-suffix` | 3.5, 4.7, 3.7 | 18.1, 16.3, 10.9 | `acknowledged-before-durable` |
| `candidate-also-votes-for-rival` | 2.8, 3.8, 2.8 | 9.8, 8.0, 5.2 | `vote-before-durable` |
| `chunk-without-transfer-stops-follower` | 4.9, 8.4, 6.1 | 20.6, 17.7, 20.8 | `node-failed` |
| `compaction-selects-segments-by-first-index` | 5.8, 9.6, 5.2 | 20.5, 20.4, 17.9 | A crash window |
| `configuration-rollback-reads-compacted-entry` | 8.7, 7.7, 4.5 | 24.1, 12.7, 12.1 | `node-failed` |
| `delayed-rejection-read-as-log-reversion` | 5.1, 5.5, 3.7 | 30.7, 13.9, 14.6 | `node-failed` |
| `duplicate-vote-counted-twice` | 5.7, 6.2, 4.6 | 21.1, 19.7, 14.9 | `leader-without-quorum` |
| `idle-leader-reads-without-quorum` | 4.5, 7.4, 5.6 | 22.8, 16.0, 12.5 | `stale-read` |
| `install-adopts-snapshot-term` | 5.3, 5.0, 5.4 | 25.3, 17.6, 16.5 | `term-regression` |
| `install-keeps-conflicting-entries` | 9.9, 8.5, 10.2 | 21.0, 20.7, 16.5 | `node-failed` |
| `install-never-deletes-older-snapshots` | -, -, - | -, -, - | |
| `pending-byte-count-leaks` | -, -, - | -, -, - | |
| `response-from-removed-member-stops-leader` | 4.9, 5.2, 4.7 | 17.6, 16.6, 11.1 | `node-failed` |
| `single-entry-truncation-not-stored` | 5.5, 6.1, 9.6 | 19.7, 24.8, 14.8 | A crash window |
| `stale-term-append-not-answered` | 6.5, 7.4, 5.6 | 23.8, 40.6, 26.8 | `no-progress` |
| `step-down-check-counts-learners` | 72.2, 43.2, - | 203.6, -, - | `no-progress` |
| `torn-segment-discarded-entirely` | 4.4, 7.5, 4.6 | 16.8, 14.2, 12.4 | A crash window |
| `truncation-overtakes-queued-write` | 7.2, 8.3, 5.0 | 18.3, 20.2, 17.2 | `node-failed` |
| `truncation-to-segment-start-keeps-records` | 4.1, 5.5, 6.7 | 18.4, 20.7, 12.0 | `node-failed` |
| `vote-granted-to-longer-older-log` | 5.3, 4.7, 8.5 | 20.2, 15.6, 15.9 | `vote-for-stale-log` |
| `voter-promoted-before-catch-up` | -, -, - | -, -, - | |
| `voter-removal-drops-learners` | -, -, - | -, -, - | |
| `write-offset-stale-after-truncation` | 5.2, 11.1, 4.6 | 18.0, 17.3, 14.1 | A false claim |
| `written-index-zero-after-snapshot-only-start` | 5.1, 5.8, 5.2 | 21.4, 14.2, 14.8 | `node-failed` |
| Found | 20, 20, 19 | 20, 19, 19 | |
| Geometric mean | 13.00, 11.46, 10.18 | 38.82, 26.00, 22.04 | |
| Geometric mean of the search alone | 5.4, 4.9, 3.9 | 18.1, 10.3, 8.8 | |

The ratios are 0.33, 0.44 and 0.46, so only the blind seed meets the goal of 0.4. The misses cost both versions the same, which raises
the ratio: on the 20 mutants that were found, the blind seed gives 0.27.

## The misses

Each missed mutant passed over 14,000 runs. A script then gave it the trigger of its header, in four runs. The unpatched library passed
every script, and no mutant violated a rule. So each miss lacks a check, and a longer search would not help. None is fixed.

| Mutant | Script | Result with the mutant |
|---|---|---|
| `install-never-deletes-older-snapshots` | A fault cycle in which B lags and installs a snapshot; also 100 repetitions with `compact: false` | Passes |
| `pending-byte-count-leaks` | Two operations, then a command of 3 MiB | Three runs are inconclusive: the write fails in 20 attempts |
| `voter-promoted-before-catch-up` | C and the spare D are isolated, D is added as a voter, then `settle_majority` | Four runs are inconclusive: no progress can be required |
| `voter-removal-drops-learners` | D becomes a learner, C is removed, then `catch_up: D` | Two runs are inconclusive: D is not a member |

Generated steps need not complete, so such runs pass in a default campaign.

**Snapshots that installs leave.** A [fault cycle](../docs/life-cycle.md#leaks) makes every member take a snapshot of its own before it
counts files, and the mutant then deletes the older ones. With `compact: false` the files stay, but files and bytes are not judged.
The check assumes that an install obliges a node to delete nothing.

**A leaking admission counter.** A library may refuse a command, and the progress checks write only small ones. Nothing requires an idle
leader to accept a command within its declared size limit. Small commands are refused after about 100,000 commits in one term,
and a generated [series of entries](../docs/sizes.md#large-sizes) ends at 70,000.

**A promotion before the catch-up.** `MajorityGenerator` draws this very trigger. But `MajorityCheck` requires progress only while the
connected nodes are a quorum in every running node's configuration, and the mutant's joint configuration ends that. The bug thus excuses
itself. Raft permits such a promotion, whereas this library promises a catch-up, so a check needs a declaration by the target.

**Dropped learners.** No rule compares the learners of a committed configuration with what clients requested. `settle` takes its members
from the saved configuration, so it no longer waits for the dropped learner.

## Other observations

- `step-down-check-counts-learners` is the only mutant that is found slowly. It needs a leader that hears from a learner and from no voter.
  With the seed 35103 it passed 1,520 runs.
- This version completes fewer runs in the same time. On the four misses it made 14,337 to 15,666 in 300 seconds, and the release 17,698 to
  20,451. The two default campaigns differ, so their runs are not equal work.
- The two `truncation-` mutants get the same finding id with every seed, and the release gives them two.
