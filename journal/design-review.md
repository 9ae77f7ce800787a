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
