# Knowing that a check could have failed

## The problem

The check of a voter change in an idle cluster could never fire on the bundled library, and no test noticed. Its unit test passed, every
campaign passed, and the report called the rule checked. A check that cannot fire looks exactly like one that finds nothing.

## Options

| Option | Result |
|---|---|
| A mutant for each sub-case and adapter | Not built. Over 100 sub-cases and six libraries, five of which are binary jars |
| Line coverage of the checker | Not built. It needs an agent, counts a line that one target reached for all, and tells a user nothing |
| Count the events that a rule reads | Rejected. The idle check's event, a voter change, occurred in most runs. What it lacked was an idle cluster |
| Record the point at which a check compares known values | Chosen |

Each check records a `Precondition`, after every guard that could skip it. A run has a set of them, and a campaign counts runs.
Sub-cases that only name the outcome of one comparison share its precondition. They were strings, some of them concatenated, so nothing
could list them; they are now the enum `SubCase`, with unchanged ids.

A precondition must be one that a correct library reaches. "A late acknowledgement" would never be covered on the bundled library, although
each of its acknowledgements is tested for lateness. `RuleTest` requires that legal traces reach the precondition of every case that it rejects.

An uncovered check does not change the verdict, since every short campaign has some.

## What it found

`RuleCoverageIT` runs a few scripts on each bundled adapter, and requires every declared check. At its first run only `raft` passed.

| Precondition | Never reached on | Resolution |
|---|---|---|
| An acknowledged voter change | All five third-party targets | MicroRaft and Kafka now report it. Below claim level `LOG` the rule can only be inconclusive, so it is unchecked there |
| A refused write | Kafka, Ratis, SOFAJRaft, jgroups-raft | They promise no definite refusal. It needs `DEFINITE_REFUSALS` |
| A saved snapshot of a captured state | Ratis, SOFAJRaft | They now report `SnapshotSaved` |
| Input during a recovery | All five | The event of a message is recorded when its task runs, which is after a blocking recovery. The simulator now records the arrival. Kafka and jgroups-raft recover at one instant, and stay uncovered without a slow call |
| A coordinator's appointment of another node | jgroups-raft | A gap in the scripts: the coordinator must have the shorter log |

The first report of MicroRaft's voter changes was a false alarm in every run. Its adapter polls the commit index, and the reply came before
that poll. Both adapters now claim the commit first.

The enum also showed 16 sub-cases that no test of the model named. `RareSubCaseTest` gives each a trace, and none was dead.

## What it does not show

A reached precondition shows that the comparison ran, and not that the search is likely to make it fail. Only mutants measure that.

## A mutant for each row

[`mutants/coverage.txt`](../mutants/coverage.txt) names what each of the 92 rows rejects. 75 have a patch of the Raft library, 11 of them written for it.
13 have a test with a faulty workload, host or server. Four do not apply to the Raft target, and `OtherProfileMutantsIT` runs a faulty library for each:
a jgroups-raft that compares no logs for `appointment`, and patches of the Raft library under another declared profile for `voter-change-on-apply`, `campaign-on-apply` and `applied-configuration`.

The simulator's checks share their sub-cases, so only the violation's text and the script tie such a mutant to its row.
