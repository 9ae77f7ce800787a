# The fourth blind score

The goal was 23 of 24 new mutants within 300 CPU seconds each, in 0.4 of the time of release 0.2.0.
The result is 23 of 24 at 0.45. [The results](../benchmarks/RESULTS.md#detection) have the command
and two further seeds.

## Method

A model wrote `mutants/reported-4` from public reports, without sight of the checker. It traced each
header's trigger through the source and executed none. The `Kind` lines are model-labelled. All
diffs applied unchanged, and no campaign ran on them before the score.

The checker and the library were those of commit a8efb70f. Both versions got the same jars, and had
filled their caches on `ack-before-log-sync`. The release could have raised an alarm on the newer
library itself, so each round also ran the unpatched jar, with the same seed and cap. All six
campaigns passed: 23,979 runs of the release and 19,490 of this version.

## Each mutant

CPU seconds of the whole process with the seed 14101, and of the search in parentheses.

| Mutant | a8efb70f | 0.2.0 |
|---|---|---|
| `append-before-log-start-rejected` | 137.0 (132) | 67.3 (57) |
| `conflict-overwritten-without-file-truncation` | 7.8 (2) | 17.7 (4) |
| `conflict-search-passes-log-start` | 8.3 (2) | 21.0 (8) |
| `deposed-leader-heartbeats-in-new-term` | 7.3 (2) | 16.6 (5) |
| `failed-leadership-transfer-blocks-proposals` | 17.2 (13) | 48.5 (41) |
| `hard-state-rename-without-dir-sync` | 8.6 (2) | 16.1 (3) |
| `install-during-restore-not-applied` | 62.5 (57) | 90.9 (86) |
| `last-chunk-never-resent` | 9.2 (3) | 23.3 (12) |
| `log-behind-snapshot-treated-as-damage` | 7.4 (2) | 15.9 (4) |
| `mismatch-truncates-to-commit-index` | 8.6 (4) | 23.8 (13) |
| `partial-transfer-blocks-newer-snapshot` | 41.6 (30) | 40.9 (32) |
| `pre-vote-erases-vote` | 6.5 (1) | 14.0 (3) |
| `recovery-omits-segments-behind-snapshot` | 11.7 (2) | 31.2 (8) |
| `rejection-repeats-conflicting-probe` | 89.6 (32) | 102.3 (22) |
| `removed-leader-keeps-leading` | 52.1 (47) | 79.4 (73) |
| `removed-member-leaks-snapshot-reader` | 22.9 (8) | Missed |
| `resent-chunk-starts-second-install` | 10.4 (6) | 37.0 (10) |
| `short-chunk-ends-transfer` | 36.7 (27) | 65.4 (51) |
| `snapshot-interval-restarts-at-recovery` | Missed | Missed |
| `snapshot-records-learners-as-voters` | 10.0 (3) | 19.5 (10) |
| `stale-term-chunk-sets-leader` | 15.0 (8) | 69.6 (61) |
| `vote-index-check-uses-current-term` | 6.6 (2) | 16.3 (3) |
| `vote-refused-for-shorter-newer-log` | 9.4 (4) | 25.4 (13) |
| `vote-request-from-unknown-member-ignored` | 15.8 (12) | 43.5 (37) |
| Geometric mean; a miss counts as 600 | 18.85 (8.18) | 41.78 (19.62) |

## The miss

`snapshot-interval-restarts-at-recovery` counts the snapshot interval from the last index at
recovery. It passed 16,561 runs, and 30 further seeds of 110 seconds each.

It is a real bug in this library. A script with `snapshot.interval: 7` repeated these steps 100
times: three writes, B catches up, B is killed, B catches up. B saved 57 snapshots with the
unpatched library and none with the mutant, so it never compacted its log. The checker passes that
script, also as a fault cycle with either value of `compact`. So a check is missing, not a fault:

| Check | Why it passes |
|---|---|
| `check_steady_state` | It writes until a snapshot appears, without a restart, so the interval elapses |
| `repeat_cycle` | It requests a snapshot after each repetition, which the mutant takes |
| `repeat_cycle` with `compact: false` | It judges only descriptors |

A fix for the whole kind is a fault cycle that requests no snapshot when `snapshot.interval` is
set, and still bounds files and bytes. It is not built. It would need a declaration by the target,
because a library may legally define its interval from each start.

## Why the ratio is above 0.4

The search alone takes 0.42 of the release's time. On the 22 mutants that both versions find, the
whole process takes 0.49. Thirteen mutants are met within 6 seconds of search, and then
spend 4 to 10 seconds on the JVM's start, shrinking, locations and confirmation.

These mutants exceeded the cap of 60 seconds in the later rounds. The blind round found them all.

| Mutant | Seed 14102 | Seed 14103 | Cause |
|---|---|---|---|
| `append-before-log-start-rejected` | Passed 1,909 runs | Violation after 1,089 runs | A rare schedule |
| `install-during-restore-not-applied` | Passed 1,849 runs | Passed 1,610 runs | A rare schedule |
| `removed-leader-keeps-leading` | Violation after 1,190 runs | Found in 10.9 s | A rare schedule |
| `rejection-repeats-conflicting-probe` | Violation after 23 runs | Violation after 3 runs | The cost of triage |

The last one repeats a rejected append forever, so a failing run is expensive. A repetition of the
seed 14103 on a busy machine took 90 CPU seconds: 14 for the three runs of the search, 25 for
shrinking, and 51 for the rest, which was not profiled. The finding still had 79 steps. The release
also exceeded the cap with both seeds.

## Earlier sets

| Set | Found blind | Limit | Commit and seed |
|---|---|---|---|
| `unseen`, in two sets | 14 of 15, 16 of 16 | 10,000 and 15,000 runs | Release 0.1.0 |
| `reported` | 19 of 30 | 25,000 runs | |
| `reported-2` | 15 of 20 | 600 CPU seconds | b1ccd5b, 7101 |
| `reported-3` | 20 of 24 | About 570 CPU seconds | 939d0b0, 8101 |

The misses of the last three sets were then [fixed by their kind](missing-kinds.md).
