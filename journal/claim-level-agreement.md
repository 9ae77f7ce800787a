# Do the claim levels agree?

A lower claim level may answer "unknown", but never "correct" where `LOG` answers "incorrect".

Two runs at different levels have different traces, so their answers cannot be paired. `LevelComparison` therefore runs a scenario once, at `LOG`,
and gives each lower level the events that `ReducedClaimsTarget` would report. Every level then judges the same recoveries: those of the run, and one for each class of loss at each mutating call.
`ClaimLevelAgreementIT` does that for four mutants.

## Results

The table counts the recoveries whose data `LOG` rejects, by the lower level's answer: correct / unknown / incorrect. No level answered "correct" for voters that `LOG` rejects,
and none rejected a recovery that `LOG` accepts. `LEADERS` had the counts of `VOTERS` on the scripts.

| Scenarios | `STATE_MACHINE` | `VOTERS` | `MESSAGES` |
|---|---|---|---|
| 53 scripts of mutants, before [the fix](bugs/lost-durable-entry-is-answered-correct-below-log-level.md) | 1,841 correct | 1,251 / 656 / 61 | 79 / 656 / 1,233 |
| The same, after it | 0 / 1,907 / 61 | 0 / 1,907 / 61 | 0 / 735 / 1,233 |
| The deciding case on each of the 36 catalogue mutants | 0 / 1,294 / 0 | 0 / 1,294 / 0 | 0 / 416 / 878 |
| 12 generated runs on each of 14 mutants and the good library, at every 25th call | 2 / 2,502 / 3 | 4 / 2,500 / 3 | 0 / 541 / 1,966 |

The last row's "correct" answers are losses of [a leader's own empty entry](bugs/lost-empty-entry-is-answered-correct-below-log-level.md).
The upgrade mutant's script was left out. A scenario ends at its first violation, and has no second crashes of a sweep.

The cost is in decided answers. Of the deciding case's recoveries that `LOG` accepts, 31% are now unknown at `MESSAGES`, 44% at `VOTERS` and 75% at `STATE_MACHINE`.
A crash before the sync of a received entry is the common case.

## Can more be decided?

Mostly not. A build that calls `onLogDurable` at each append, and differs in nothing else, has the good library's messages and storage calls.
Of the deciding case's 5,807 recoveries, `LOG` rejects the data of 1,353 for that build, and of none for the good library.
No lower level can tell the two apart, so those stay unknown, whether or not the crash lost a write.

| Level | Decided | Unknown: lost an appended entry | Unknown: had an input that it did not append | Decided in B's install, of 501 |
|---|---|---|---|---|
| `MESSAGES` | 3,954 | 1,353 | 500 | 489 |
| `VOTERS` | 3,227 | 1,353 | 1,227 | 62 |
| `STATE_MACHINE` | 1,400 | 1,353 | 3,054 | 0 |

At `MESSAGES`, 312 of the 500 are the empty node D after an append request beyond its log. A decoded request has only its last index, and a rejection does not name its request.
The other 188 are the leader with a request that it has not yet appended. Below `MESSAGES`, B's snapshot chunks cannot be told from append requests.

## Runs with an adapter of each level

These runs, at commit c4ef4eb8, use the Raft adapter with a lower declared level. No recovery was answered "correct" where `LOG` answers "incorrect".

### Each crash point and loss

Each level ran each script once, and judged a recovery for each class of loss at each mutating call; after 2,000 calls, at every 100th.
The adapter still reported its higher claims, so a second validator judged the same recoveries at `LOG`.
The table counts the answers that `LOG` gives as "incorrect", by the lower level's answer: correct / unknown / incorrect.

| Scenarios | Answer | `STATE_MACHINE` | `LEADERS` | `VOTERS` | `MESSAGES` |
|---|---|---|---|---|---|
| 36 scripts, without the upgrade | Data | 0 / 2,591 / 0 | 0 / 2,037 / 0 | 0 / 2,037 / 0 | 0 / 654 / 1,221 |
| | Voters | None | None | 0 / 74 / 274 | 0 / 74 / 274 |
| The deciding case on 37 mutants | Data | 0 / 1,217 / 0 | 0 / 1,066 / 0 | 0 / 1,315 / 0 | 0 / 428 / 887 |
| | Voters | None | None | 0 / 410 / 1,430 | 0 / 410 / 1,430 |

Below `VOTERS`, a voter change makes a run inconclusive. That holds for every profile of the deciding case, so it cannot pass at those levels.

The scripts also ran with `ReducedClaimsTarget`, which drops the higher claims, and were paired with a separate run at `LOG` by call, loss and recovered state.
Of 1,976 incorrect answers, all had a pair at `MESSAGES`, 1,970 at `VOTERS`, 1,864 at `LEADERS` and 21 at `STATE_MACHINE`, whose trial writes change the log. None of them was "correct".

### Through the command line

`check` ran all 37 scripts at each level. `LOG` reports a violation for each. Its sweep tables have 68 "incorrect" cells, and none is "correct" at a lower level.

| Level | Violation | Pass | Inconclusive |
|---|---|---|---|
| `MESSAGES` | 29 | 5 | 3 |
| `VOTERS` | 21 | 13 | 3 |
| `LEADERS` | 17 | 11 | 9 |
| `STATE_MACHINE` | 17 | 10 | 10 |

The deciding case ran for at most 30 s at each level, on the 16 mutants that a short sweep or a first crash catches at `LOG`. Most of these sweeps reached that limit, and none passed.
Of 287 "incorrect" cells at `LOG`, 23 cells of equally named rows were "correct" at a lower level. Those rows do not describe the same recovery:

| Cells | Mutants | Why the rows differ |
|---|---|---|
| 17 | `install-ignores-snapshot-voters`, `joint-config-flattened-on-restore` | The recovery is correct at `LOG` too. The row shows a later `wrong-voters`, about the voters in use. The same runs pass at `MESSAGES` and `VOTERS` |
| 4 | `ack-before-log-sync` | The phase `install` ends later below `LOG`, so an address in the phase `follower` names another call. One run was examined |
| 2 | `ack-before-log-sync`, `segment-rename-without-dir-sync` | The row at `LOG` includes a second crash. For the first mutant, all second crashes after a power loss at that call were paired, and none differs in that way |
