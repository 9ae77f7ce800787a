# The sixth blind score

The default campaign found all ten mutants of `mutants/public-reports/raft-6` within 300 CPU seconds each. Nothing was changed because of them.

## Method

A model wrote the set from public reports that no other mutant cites, without sight of the checker's source or the pages on the search.
It had read the library, the other mutants' names, and the manual's pages on scenarios and adapters. It took reports that state a cause for which
the library has a counterpart, and passed over those that repeat an existing mutant. The `Kind` lines are model-labelled.
The reports were read as excerpts. That of `goraft` has one sentence, so its cause is inferred.

The set was committed before its first campaign, and scored once with commit ec6821a5, on JDK 25 and one pinned core a trial. The host was busy.

    benchmarks/detection --set public-reports-6 --variants recovered-state --seeds 1 --first-seed 772201 --cap 300

| Mutant | CPU seconds | Runs | Finding |
|---|---|---|---|
| `outgoing-voter-ignores-joint-snapshot` | 73 | 1,071 | `no-progress`: snapshot chunks are unanswered |
| `readded-member-applies-log-again` | 6 | 1 | `wrong-apply` |
| `recovered-log-start-keeps-segment-term` | 7 | 2 | `durable-entry-lost` |
| `repeated-snapshot-stores-last-term` | 8 | 34 | `wrong-snapshot-data` |
| `segment-sealed-by-truncation-unreadable` | 7 | 1 | `cannot-restart` |
| `snapshot-checksums-not-synced` | 7 | 1 | `cannot-restart`, by an unsynced write |
| `snapshot-keeps-previous-configuration` | 6 | 2 | `wrong-snapshot-voters` |
| `truncated-segments-deleted-after-acknowledgement` | 7 | 1 | `cannot-restart` |
| `truncation-lowers-current-term` | 7 | 1 | `term-regression` |
| `uncommitted-removal-deactivates-restarted-node` | 19 | 6 | `no-progress`: vote requests are accepted |

## Whether each finding is the planted bug

Eight findings show the planted fault in their message or stack. The two stalls do not, so each was replayed with a log line in the planted branch.
The ignoring node took that branch until the end of the run.

The first stall is not the report's loss of a majority. The outgoing voter is added again, and the leader still has only the joint snapshot to send.

## What the score does not show

- Nine of the ten fail within 34 runs. Public reports are mostly of
  bugs that a crash or a truncation shows at once. [The deep mutants](deep-mutants.md) measure the others.
- The second stall's signature names the votes that were granted, and not the node that never answered. Its suspects are unrelated to the bug.
- Ten mutants and one seed bound the rate loosely: the 95% interval starts at 69%.

## The earlier sets

The same commit and command, with a cap of 600:

| Mutants | Seeds | Found | Slowest, in CPU seconds |
|---|---|---|---|
| `raft-5`, `failed-snapshot-source-published` and `promotion-not-evaluated-after-install` | 771101 to 771103 | 78 of 78 | 89 |
| `raft-1` to `raft-4`, and `search-tuning` | 773301 | 108 of 108 | 363 `snapshot-published-during-install`, 336 `snapshot-remainder-overflows-int` |
| The 29 of `check-examples` that release 0.4.0 had | 773301 | 28 of 29 | |

The miss is `held-message-overflow-sent`, which 0.4.0 did not find either. The seeds 773302 to 773304 found it in 100, 103 and 147 seconds, so the 11 seconds
of [its first trial](declared-promises.md) were luck. It needs the longest stall of the hard state's executor during a term change: 26 of 1,500 runs with
`faults.idle_percent: 100` show it, and the default has at most 5. The generators that a long campaign turns to draw no such stall. I left those shares as they are, because
raising them for one mutant's constant of 1,024 would be tuning.

## After later changes to the generators

With commit 5dccf25a, which had no change for these sets:

| Mutants | Seeds | Cap | Found | Slowest, in CPU seconds |
|---|---|---|---|---|
| `raft-6` | 772202 and 772203 | 300 | 20 of 20 | 262 and 73 for `uncommitted-removal-deactivates-restarted-node`, 88 and 68 for `outgoing-voter-ignores-joint-snapshot` |
| The 26 mutants of the first row above | 775501 to 775503 | 600 | 78 of 78 | 100 |

So the blind seed's 19 seconds for the first of these were luck, and some seeds will miss it within 300.
