# Design review and the CI run

## Problem

The modules were written in parallel, each with its own checks. Nobody had read them as one program,
and `.ci/run` had never run from start to end. A model that wrote none of the code did both.

## Method

The 670 Java files were screened by script: repeated runs of 6 lines, file lengths, the first word of
every method, every word in a compound identifier, methods without a caller, and links and paths in
all tracked files. What the screens flagged was read, and so were the CI scripts and the main tests
with real processes. The rest of the code was not read line by line.

## Code

| Screen | Result | Action |
|---|---|---|
| File length | Median 73 lines. One over 400: `LegalBehaviourTest`, a table of cases | Kept: it has one job |
| Repeated lines | 158 pairs, 143 of them equal only in shape. Of the 40 largest, the literal ones are ASM's `visitMethod` signature, a record's components, and test code | Kept |
| Repeated logic | Three CI scripts each installed packages | One `.ci/install` |
| Names | Metaphors: a fault that "strikes", a "tally", an "address book", a "greeting" | `InjectedFault`, `CampaignTotals`, `AddressResolver`, `HELLO` |
| Methods without a caller | One getter and its counter | Removed |

Left as they are:

- One-word methods whose object is their class or their argument (`Loss.parse`, `Sandbox.enter`), the
  verbs of the model tests' `Script`, and names that mirror a JDK method.
- `waitUntil` is written in the tests of both `cli` and `raft-server`. Sharing 8 lines would need a
  test jar between modules that are otherwise independent.

## What the first whole runs found

| Failure | Cause | Fix |
|---|---|---|
| flake8 | A space in a slice | Removed |
| `ReplayIT` on JDK 25 | The launcher asked for huge pages. ZGC's heap is shared memory, which has its own kernel switch, so the JVM printed a warning | No huge pages under ZGC |
| `ArchitectureIT` | The parallel jobs' checkouts were first put under `build/`, where the test reads every jar | They are under `target/ci` |
| `BaselineIT` | It expected another seed to show one bug under the same ids only. After a change to the generator, the third night had a further id | The test allows a new id of that bug (e5fc5d6) |
| None, found by reading | `CoordinatorTest` slept 1 s for a plan to join the order of campaigns | It waits for the gauge of running campaigns |

## Stages in parallel

Stage times on 32 cores that other work kept at a load of 50 to 100:

| Stage | Wall time | CPU time |
|---|---|---|
| `mvn -Plint verify` | 11.4 min | 23 min |
| `.ci/fleet` | 7.9 min, mostly waiting for failovers | 5 min |
| `mutants/verify`, 48 patches | 2.1 min | 21 min |
| `.ci/adapter-example` | 2.5 min | 2 min |
| `.ci/report` | 2.0 min | 3 min |
| `.ci/real-files` | 1.7 min | 3 min |

In sequence that is over 27 minutes. The stages cannot share a checkout, because Maven deletes and
rewrites `build/lib` under the others. So the project is built once, and each job gets a copy. The first
split kept `.ci/fleet` behind the Maven tests, for fear that two sets of real processes would starve
each other; its stages add up to 21 minutes. Now there are four jobs, and the two that only compute
run at niceness 10.

A whole run then took 7.9 minutes and 64 CPU minutes, with the machine still loaded. That run failed
`BaselineIT`, so Maven skipped the `junit` module; every other stage passed.

## Does `mutants/verify` depend on its seed?

Any change to the generator acts as a new seed. All 48 patches behaved as expected on seeds 1, 2 and 3.
The slowest detections took 1,983, 8,250 and 2,859 of the 20,000 runs allowed. The last two were
`torn-tail-left-in-place`, which is therefore the likeliest to fail after an unrelated change.

## Second review: chosen faults, second crashes, slow calls and anchored shrinking

A model that wrote none of it read the changes from commit 3dae82d to 49d9fbf in `explorer`, `simulator`, `cli`,
`fleet`, `ledger`, `raft` and `model`. The model's new rules for gaps were read, but not tested independently.

### Fixed

| Problem | Evidence | Fix |
|---|---|---|
| A probe's violation after a second crash was reported as a pass if the run in the whole cluster did not repeat it | 11 of 237 such probes, on five mutants of recovery. In 9 a fault that an earlier step had armed interrupted the recovery | `SuspectRun` repeats the run with the earlier armed faults as addresses and none armed. If that shows nothing either, the run is inconclusive: 1 of 2,711 runs on the two affected mutants |
| `ReplayIT` failed: the first finding of `ack-before-log-sync` was a failed sync, which suggests a bug in error handling | The default campaign with `--fail-fast` | The shrinker tries a power loss in place of an I/O error. The test is unchanged |
| `crash_points.probed` counted slow calls and I/O errors, where no recovery is checked | Reading | Only crashes count |
| `Finding.crashCount` counted every kind of fault; `cli` had a second, unrelated `Suspect` | Reading | `faultCount`, `PendingGroup`. The key `crash_count` stays |

The first fix could have been the verdict alone. That would have left a detection as an inconclusive run, in a
context that the campaign never probes again.

### Suspicions that runs did not confirm

| Suspicion | Runs |
|---|---|
| Chosen faults and slow calls cause false alarms together with other faults | The good library passed 3,803 runs with a disk rollback in each, 3,651 with a lost disk in each, 5,268 with the `corrupt` model, 3,000 with one voter, and 3,000 each of three scripts (older copy, rollback, `corrupt`). Each of the six legal variants passed 3,000 |
| The search depends on the JDK, through the call that precedes a site | 1,000 runs gave one campaign digest on JDK 17 and 25 |
| A fixed build cannot pass a shrunk finding's required steps | Of 9 findings rerun with `--baseline` on the good library, 5 were fixed and 4 not reproduced. Those 4 name a call that the good library never makes; none failed on a step |

### Changed tests

| Test | Judgement |
|---|---|
| `PlannerTest` | As strict. It names the former default of `guided_percent`; its results claim every situation, and `ImpliedSituationsTest` and `ExitStatusIT` test a missing one |
| `SearchIT.probesDoNotChangeATrace` | As strict for probes. `theSeedOfARunHoldsItsChosenFaults` covers the runs that it now excludes |
| `SettlementIT`, `FleetIT`, the model's tests | Cases were only added. `LegalBehaviourTest` keeps 2,000 attempts without ordered ids |
| `ReplayIT` | One path gained the data directory |
| The scenarios of `serves-before-recovery-finishes` and `compaction-after-failed-snapshot-save` | `mutants/verify` passes for both. The optional kill cannot hide anything, since the mutant must still fail |
| The legal variant `alternating-hard-state-files` | Rightly changed: recovery no longer writes the hard state, so the variant had acted on an unsynced write |

Six new tests of `SearchIT`, `SettlementIT` and `FleetIT` failed when the code that they cover was removed.

### Is `random` a fair opponent?

Both strategies have the same generator, fresh seeds, fault kinds and rules, and a random loss draws from the same
kinds of file damage as the probes. Faults at storage calls in 1,000 small runs of seed 7010, not counting probes:

| Strategy | Crashes | in an install | I/O errors | in an install | Slow calls | in an install |
|---|---|---|---|---|---|---|
| `random` | 11,295 | 116 | 2,194 | 43 | 2,273 | 39 |
| `recovered-state` | 14,453 | 286 | 2,623 | 175 | 4,941 | 847 |

The counts of crashes and errors are close. Two advantages of the default are not due to recovered states: twice the
slow calls, aimed at installs by a fixed percentage, and the follow-up steps, which only guided runs have. A gain on
a bug that needs a slow call in an install should be attributed to the former.

### Left as it is

- The shrinker may move an I/O error to a read other than a site's first, and a sweep crashes at every read and
  stat. Such an address depends on how the JDK splits reads. None of 6 shrunk findings of a read error had one, and JDK 17 and 25 made equally
  many calls for the bundled library.
- The constructor of `GuidedSurvey` both sizes the probe budgets and selects the `FaultChooser`.
- With many chosen faults, the seed of an unshrunk run reaches 834 characters.
- The 25 largest repeated runs of lines are declarations, constructors, overloads and tests.
