# Sharing a fleet among teams

## The problem

Release 0.4.0 served strictly by priority, and equally within one. It had one token for all submitters.

- A campaign with `--priority 99` held a merge check at 0 of 200 runs for 80 s, until it was cancelled. Alone the check took 18 s.
- Forty checks at once, on 1,000 synthetic workers, all ended together: after 63 s, or 80 to 87 s with 3 s for each load. The night got no worker.
- One check of 50,000 runs loaded its target on about 680 workers. A new JVM's first task takes 12 s, and a warm one 1.5 s, so the loading cost more than the runs.
- That token could cancel and prune everything, and nothing named a campaign's owner.

## Scheduling

Each cycle computes a target thread count for every campaign (`ThreadShares`), from the campaigns alone. Leases go to campaigns below
their target, and tasks above it are preempted. Earlier, leasing and preemption each had a rule of their own.

| Question | Options | Choice |
|---|---|---|
| What is a team's share? | A weight in fair sharing, a minimum, or a maximum | A maximum. With weights or minimums, forty teams' checks again run in parallel and all end last |
| How does no priority starve? | Each priority leaves 20% to those below it, or each has a fixed minimum | Fixed minimums. Otherwise three priorities above it leave the night 0.8% |
| And with one thread? | Round shares up, keep a credit for each campaign, or rotate the rounding | Rotate it every 15 s, by multiples of the golden ratio. It needs no stored state |
| How wide is a check? | Measure its cost, or derive the width from its runs | From its runs, doubled after each 24 s. The first measurements are all of cold tasks, and would overstate the work eightfold |
| Is the width a hard limit? | Yes, or only while others wait | Only while others wait. A cold start on an idle worker delays nobody |
| Which campaigns queue? | All of one priority, or only short ones | Only short ones. A check with a time limit of an hour would block the queue for that hour |

These options were compared by argument, and only the chosen ones were built. The doubling covers slow targets: a check that is still running
after two cold starts has at least that much work for each thread.

A first pass of leases considers only workers that have the campaign open. Without it, a check below its target takes the night's
worker while the night takes a cold one.

The doubling has no bound, so on real workers [one slow check blocked all later ones](bugs/slow-check-blocks-later-checks.md). A check now leaves the queue after two minutes.
A cap on the width was not built, since a few slow checks would still fill the fleet. The cost is that a long check then gets only an equal share: 7 of 198 threads on a [busy day](day.md).

## Tokens

The client generates a token and sends only its SHA-256. So a repeated request creates no second token, and no coordinator sees the
token before its first use. Every request reads the token's row; a cache would delay a revocation. Workers use the static token, so their requests read nothing.

A follower of the replicated ledger cannot read rows. So a team downloads from `/v1/artifacts`, and its metrics are at `/metrics/teams`,
both of which a follower forwards. Before it buffers a team's upload, it asks the leader whether the token is valid.

A team's name is limited to `[a-z0-9._-]`. Upper case is refused, so that `Payments` does not become a second team with a second share.

Teams are protected from each other's mistakes, not from each other's intent: a team's code runs on the workers, and can read the worker token there.

## Usage

The totals are columns of the team's row, and one statement in each cycle adds to them. Counters in the coordinators would be lost
in a failover. Sums over the campaigns would fall when one is pruned.

## Measurements

`benchmarks/fleet-sharing/run` submits forty checks at once during a night. After 10 s it kills a coordinator and replaces a tenth of the workers.
It has 200 sleeping workers, checks of 10,000 runs at 24 ms, and 3 s for each load of a campaign. That is the load of 50,000 runs on 1,000 workers.
The two versions ran alternately, on three cores of an overloaded machine.

| Version | First verdict, s | Median, s | Worst, s | The night's share | Loads |
|---|---|---|---|---|---|
| 0.4.0, three coordinators on SQLite | 96, 97, 87 | 104, 104, 101 | 106, 107, 104 | 1% | 3,315 to 3,582 |
| 0.5.0, replicated, the leader killed | 27, 20, 19 | 53, 54, 53 | 88, 89, 90 | 23% to 25% | 1,078 to 1,108 |

A repetition on six cores gave medians of 53, 52 and 52 s against 106, 105 and 105 s, and worst waits of 90 to 92 s against 109 to 112 s.
The goal was half the median; the result is 51%, and 50% in the repetition, with no change to the scheduler. The checks hold 9,600 s of work, which takes the 160 workers that the night leaves
60 s, before any load or fault. The gains of the queue, the width and the first pass were not measured separately, and all checks belonged to one team.

The first version of the first pass searched all free workers for each lease, which is quadratic on an idle fleet. It now selects each campaign's workers once in a cycle.
