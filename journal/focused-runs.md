# Short runs whose faults wait for events

## Problem

The default search was no faster than `random`, and [feedback had lost](search-feedback.md). A profile by step showed why runs yield
little: a small run had 10,000 events, over half of them in `write` steps, for 1.5 truncations and 1.8 installs. Its 16 crashes fell on
uniformly drawn calls, nearly all of them appends. Hard bugs need two or three things to coincide on one node during such a rare activity.

## Options

| Option | Outcome |
|---|---|
| A director in the simulator that draws actions from the cluster's state | Not built: its decisions are no steps, so they could not be shrunk or written to a finding file |
| A step that waits for an event of a node, in a generator of independent parts | Built: `wait_for`, `deliver_late` and `RaceGenerator` |
| Shares of CPU by the yield of new states | Not built: nearly every run finds a new state, and guided runs, which start at one, found hard mutants at 0.1 to 0.4 times the mean rate |

## Measured while tuning

One warm JVM ran campaigns on each mutant, and began a new one at each violation. The figure is the geometric mean of CPU seconds a
detection; no detection counts as half of one, which flatters the slower rows. Most cells had 0 to 15 detections, so a factor of 1.3 is noise.

| Version | 16 mutants of races and rollbacks | 21 hard mutants of all kinds |
|---|---|---|
| The default before, C1 only, 50 s each | 52 | |
| `random`, 70 s each | | 33 |
| Only races, one disturbance at each trigger, few probes, no chosen faults, C1 only, 25 s each | 29 | |
| The same with several overlaps at a trigger, adjacent log ends, and lags that exceed the retained entries; C2 accounts for about 1.4 of the gain | 9.3 | |
| 85% of fresh runs focused, 40% of those with a topic; probes and chosen faults; 40 s each | | 16.9 |
| 65% topics, rare faults as overlaps, guided runs only among the unfocused | | 16.7 |
| Snapshots on peers, more elections, 53% topics, 80% focused | | 15.3 |
| A race first lets all nodes catch up, and gets its leader by transfer | | 12.5 |

Only these groups of changes were measured, and `wait_for` was not compared with random waits in the same races.

## Wrong guesses

- I expected a race to cost 500 events. It costs about 1,200, mostly in elections and in writes that wait for a leader.
- Half of the waits for a truncation or an install timed out. A voter that had just restarted did not count yet, so the majority elected
  nobody, and a fifth of the steered elections failed. Reading timelines of single runs showed this; no total did.
- Races alone lost the bugs that need survived I/O errors, torn tails, large sizes or fault cycles. A long run carries all rare kinds at once,
  so a topic needs about a tenth of the focused runs just to beat its rate there. That split is why five times on one kind became 2.6 on all.
- Probes took 30% of the CPU once runs were short. A focused run keeps the coarse levels, which run out of new contexts, and gets an eighth of the others.

The step templates stay. `late-snapshot-discards-acked-suffix`, `match-index-kept-for-reelected-leader` and the guards on confirmations are still
found about 2 to 5 times sooner by them, and removing them would have weakened `random`. `random` has no focused runs, so a part of the ratio is the generator's.
Guided runs do not win on these mutants; they fell from 25% to 5% of the generated small runs.

## Changed code

A probe at each line would cost every run, and static caches would make a plan depend on the worker. So the client counts changed lines once, in a
separate copy of the library, and adds timing variants of the best scenarios to the corpus, which already travels with the campaign.

On the ten `mutants/narrow` with one seed, 10,000 runs, 150 s of a busy machine and a baseline of 3,000 runs of the good library, 9 were found with the
baseline and 7 without. Of the 7 that both found, the baseline was sooner on 3. That is too few trials to show a gain, and it does not separate the variants from the corpus.

## The mutants from reports

Scored once, at commit 50c580a; `benchmarks/RESULTS.md` of release 0.2.0 has the command and the means. Each cell has the trials with a finding, and the CPU seconds
without and with JVM start and confirmation. Most take under 15 s with either strategy, in a JVM that is still compiling.

| Mutant | Default | `random` | Default of 0.1.0 |
|---|---|---|---|
| `append-batch-limited-by-count-only` | 5/5, 43, 61 | 4/5, 64, 80 | 0/3, 300, 300 |
| `apply-batch-limit-skips-entries` | 5/5, 30, 44 | 5/5, 24, 45 | 0/3, 300, 300 |
| `apply-failure-skips-command` | 5/5, 7, 19 | 5/5, 5, 20 | 0/3, 300, 300 |
| `compaction-index-precedes-log-start` | 5/5, 8, 30 | 5/5, 6, 20 | 3/3, 8, 14 |
| `empty-snapshot-keeps-previous-state` | 5/5, 11, 27 | 5/5, 7, 22 | 0/3, 300, 300 |
| `entry-above-batch-limit-never-sent` | 2/5, 111, 169 | 5/5, 36, 74 | 0/3, 300, 300 |
| `failed-transfer-keeps-snapshot-open` | 5/5, 49, 83 | 4/5, 89, 122 | 0/3, 300, 300 |
| `file-replacement-unlinks-target-first` | 5/5, 3, 17 | 5/5, 4, 21 | 3/3, 1, 5 |
| `follower-commits-beyond-match-index` | 5/5, 7, 19 | 5/5, 6, 22 | 3/3, 3, 7 |
| `full-segment-not-synced-at-rollover` | 5/5, 5, 27 | 5/5, 4, 24 | 3/3, 1, 6 |
| `full-segments-stay-open-until-compaction` | 5/5, 35, 60 | 5/5, 23, 63 | 0/3, 300, 300 |
| `inherited-joint-configuration-left-before-commit` | 5/5, 9, 21 | 5/5, 6, 20 | 3/3, 9, 13 |
| `inherited-joint-configuration-never-left` | 1/5, 222, 236 | 3/5, 181, 193 | 2/3, 150, 154 |
| `leftover-local-snapshot-blocks-retry` | 5/5, 8, 28 | 5/5, 10, 30 | 3/3, 6, 15 |
| `outgoing-voter-omits-own-vote` | 5/5, 33, 51 | 5/5, 18, 31 | 3/3, 36, 44 |
| `partial-transfer-survives-leader-change` | 5/5, 26, 43 | 5/5, 21, 41 | 3/3, 17, 24 |
| `pending-reads-dropped-at-step-down` | 5/5, 9, 23 | 5/5, 5, 22 | 0/3, 300, 300 |
| `pre-vote-never-spreads-higher-term` | 5/5, 6, 23 | 5/5, 4, 21 | 3/3, 2, 9 |
| `promoted-learner-refuses-vote` | 5/5, 14, 29 | 5/5, 16, 27 | 3/3, 16, 21 |
| `read-error-treated-as-end-of-log` | 5/5, 11, 26 | 1/5, 249, 253 | 0/3, 300, 300 |
| `read-joins-round-in-flight` | 5/5, 14, 25 | 5/5, 17, 28 | 0/3, 300, 300 |
| `read-served-before-own-term-commit` | 5/5, 6, 23 | 5/5, 5, 21 | 3/3, 3, 11 |
| `recovery-checks-segments-against-current-size` | 5/5, 10, 20 | 5/5, 11, 24 | 0/3, 300, 300 |
| `recovery-trusts-record-framing` | 5/5, 10, 21 | 5/5, 11, 28 | 3/3, 37, 40 |
| `recovery-writes-before-freeing-space` | 5/5, 30, 40 | 5/5, 16, 31 | 0/3, 300, 300 |
| `refused-vote-restarts-election-timer` | 5/5, 10, 28 | 5/5, 6, 27 | 3/3, 6, 19 |
| `removed-leader-counts-own-copy` | 5/5, 5, 20 | 5/5, 6, 20 | 3/3, 4, 8 |
| `repeated-reset-leaves-orphan-segment` | 5/5, 9, 24 | 5/5, 9, 27 | 3/3, 11, 19 |
| `replaced-proposal-reported-as-applied` | 5/5, 5, 20 | 5/5, 5, 17 | 3/3, 3, 7 |
| `reset-deletes-segments-front-to-back` | 5/5, 18, 29 | 3/5, 152, 160 | 3/3, 33, 40 |
| `restore-failure-swallowed` | 5/5, 8, 22 | 5/5, 9, 27 | 3/3, 27, 34 |
| `segment-created-before-its-header` | 5/5, 5, 19 | 5/5, 4, 19 | 3/3, 2, 6 |
| `sender-checksums-damaged-snapshot-block` | 5/5, 27, 37 | 5/5, 20, 28 | 0/3, 300, 300 |
| `snapshot-deleted-before-queued-restore` | 4/5, 81, 104 | 3/5, 110, 134 | 2/3, 165, 169 |
| `snapshot-deleted-during-transfer` | 5/5, 8, 22 | 5/5, 7, 25 | 3/3, 11, 17 |
| `snapshot-names-sorted-as-text` | 5/5, 6, 22 | 5/5, 10, 29 | 3/3, 5, 16 |
| `snapshot-not-resent-after-disk-loss` | 5/5, 56, 100 | 4/5, 102, 149 | 0/3, 300, 300 |
| `snapshot-remainder-overflows-int` | 1/5, 220, 254 | 1/5, 216, 238 | 0/3, 300, 300 |
| `snapshot-stores-current-term` | 5/5, 4, 18 | 5/5, 3, 19 | 3/3, 3, 6 |
| `snapshot-without-segment-refused` | 5/5, 5, 20 | 5/5, 10, 23 | 3/3, 6, 9 |
| `stalled-transfer-blocks-compaction` | 5/5, 39, 62 | 4/5, 75, 105 | 0/3, 300, 300 |
| `transfer-flag-survives-step-down` | 5/5, 36, 53 | 3/5, 122, 134 | 3/3, 82, 87 |
| `transfer-never-ends-at-log-start` | 5/5, 6, 29 | 5/5, 5, 24 | 3/3, 5, 11 |
| `truncation-deletes-only-segment` | 5/5, 11, 22 | 5/5, 13, 23 | 3/3, 6, 14 |
| `truncation-to-snapshot-index-refused` | 5/5, 6, 19 | 5/5, 7, 23 | 3/3, 5, 9 |
| `uncommitted-removal-prevents-campaign` | 5/5, 32, 44 | 5/5, 22, 37 | 3/3, 17, 24 |
| `vote-compares-term-zero-for-empty-log` | 5/5, 9, 23 | 5/5, 12, 22 | 3/3, 8, 14 |
| `vote-from-earlier-term-counted` | 5/5, 6, 22 | 5/5, 7, 23 | 3/3, 9, 19 |
| `write-retry-uses-stale-offset` | 5/5, 5, 19 | 5/5, 7, 24 | 3/3, 4, 9 |
| `zero-filled-tail-treated-as-damage` | 5/5, 4, 16 | 5/5, 7, 20 | 3/3, 2, 6 |
