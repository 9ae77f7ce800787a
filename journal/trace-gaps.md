# Traces with gaps

## Problem

A real recorder drops events and loses its tail in a crash, and clocks give no order. One missing record, or 5 ms of clock
skew, makes etcd's TLC validator reject a good trace.

## Order

| Option | Result |
|---|---|
| Sort by timestamp | Wrong under skew |
| Merge by send-before-receive | Not built. With gaps it is one of many legal orders, so no rule could rely on it, and it needs a table of messages in flight |
| No merge: rules read one node's sequence and facts that hold whenever observed | Chosen. The first pass collects entries, leaders and commits; the second checks against all of them. About twice the time of one ordered pass |

Without an order, a stale read on another node and a premature but later valid commit pass. So that an exported run
still gets the verdict of `replay`, the simulator writes a `step` on each line; one missing step falls back to two passes.

One causal argument is used. A power loss takes the follower's record of its acknowledgement together with the entry.
If the leader received the acknowledgement and then sent a message that reached the restarted follower before that one
acknowledged anything, the recovery owed the entry. With lost tails this raised detection of
`overlap-truncated-then-rewritten` from 74 to 305 of 480 traces.

## What a gap forgets

A gap makes a node's fields unknown, and each is known again from the next event that determines it. The alternative,
searching over fillings, is exact but exponential in the gap's length; it serves as the test oracle.

Wrong guesses, and what showed each:

| Guess | Shown wrong by |
|---|---|
| A durability notice still binds after a gap | Enumeration: a hidden truncation of unacknowledged entries is legal. Only acknowledged entries that were committed by the acknowledgement's term survive a gap |
| The complete model may be lenient about impossible traces | Enumeration: it accepted a notice for an entry never held, and an append against a snapshot being installed, which the gap logic excluded. Both are violations now |
| The commit index is a lower bound across a gap | 3 false alarms in 8,000 simulator traces at 10% and 30% drops: a hidden recovery resets it |
| One missing event cannot precede a stale configuration | 3 false alarms in MicroRaft traces, which acknowledge before they adopt |
| An entry not marked saved leaves the saved path in its own term, which would shorten prefix tests | Random gaps in the legal traces: a gap can hide the link that marks it. Reverted |

Recomputing derived facts between the passes also erased the initial configuration, which hid 30 of 980 violations of two
mutants in traces without any gap. The benchmark's column for complete traces showed it.

## Detection

With 1% drops, among mutants' traces that keep the rejected event:

| Change | Mutant | Before | After |
|---|---|---|---|
| An observed election shows that no own-term commit exists | `config-change-before-own-term-commit` | 147 of 288 | 246 |
| One missing event cannot change both history and claim | `install-ignores-snapshot-voters` | 229 of 494 | 300 |
| A hidden capture is bounded by the next apply | `snapshot-index-disagrees-with-content` | 89 of 486 | 274 |

These traces end at their first violation, so each has one witness, and a gap near it often makes the trace truly legal.
At that point 84% were rejected with 1% drops and 86% with lost tails, and nobody knew how many of the others still
contradicted.

## Which misses still contradict

`FillingSearch` looks for a filling of the gaps that the complete model accepts. It keeps the length of each gap inside an
incarnation, and sends every message before its receipt; without that condition, deleting an acknowledgement that the
leader recorded would explain most lost tails. A trace without a found filling counts as contradictory, so the search can
only understate detection. It inherits the complete model's leniency: one filling starts an install and adopts its
configuration without receiving a chunk.

Running the search on rejected traces tests both sides. It found a filling for 1 of 1,062, and the search was wrong: it had
moved an acknowledgement into a gap before its term had a leader, where the model ignores it. A message now moves only
between equal states of its sender. A second filling elected the recovered vote's candidate without telling the node. The
complete model accepts that, but no execution can produce it, so it was removed.

Reducing each miss to a minimal set of dropped events showed that the event itself rarely mattered: a dropped timer hid as
much as a dropped append. Gains on one set of 424 traces, ten gap patterns each, with 1% drops unless stated:

| Change | Mutant | Before | After |
|---|---|---|---|
| An observed truncation after a gap forgets the log, not the claimed configuration | `config-not-rolled-back-on-truncate` | 73 of 198 | 129 |
| The initial configuration stands for a joining node's empty one | `install-ignores-snapshot-voters` | 90 of 179 | 118 |
| One missing event captures only the current state | `snapshot-index-disagrees-with-content` | 118 of 198 | 141 |
| One missing event commits only with an observed quorum | `config-change-before-own-term-commit` | 101 of 149 | 115 |
| A gap in an observed recovery weakens no promise | `ack-before-log-sync` | 167 of 199 | 182 |
| The second pass replays a missing append | three mutants | 409 of 595 | 420 |
| One missing event removes no entry of a leader | two mutants | 258 of 298 | 260 |
| A peer's record of a vote binds a lost tail | `self-vote-not-durable`, `vote-write-error-ignored` | 151 of 230, lost tails | 183 |
| A hidden leader needs a received message of its term | `vote-term-and-candidate-split` | 0 of 20, no gaps | 5 |
| A recovered vote needs a chain of messages from its campaign | `vote-term-and-candidate-split` | 0 of 199; 5 of 20 without gaps | 93; 19 |

The gains of a leader's kept entries are small because an earlier gap usually hides whether a later term has arrived.

Options for `vote-never-cast`:

| Option | Result |
|---|---|
| Accept a hidden leader only if it sent the node a message | Not built: a library may learn its leader from any peer |
| Assume that a request raises the term at once, so old gaps cannot hide it | Not built: a library may queue requests |
| Causal order from message ids | Chosen. It was first rejected as too costly for the 10 ms target, but it is needed only for a vote whose campaign no event shows, so it runs as an extra pass on demand |

The chain check, the leader's kept entries and the rule for a node that voted for another assume a possible execution, so
they are stricter than the complete model, which does not relate a state change to the messages before it. With a lost tail
the vote is usually explainable: the candidate campaigns after the end of its file, and the tail holds the request.

On new seeds, before the chain check, 93.6% of the unexplained traces were rejected with drops and 96.2% with lost tails.
With it, and on other seeds again, 94.5% and 97.9%. What was still missed, before the next section:

- Two or more single gaps between anchors, which are treated as a gap of any length.
- A gap that must hold a message that a peer recorded. Ids do not say which gap.
- An acknowledged, uncommitted entry before a gap. Whether a later leader without it could be elected needs quorum
  reasoning over all nodes' hidden ends.
- A leader that counted its own copy in a lost tail, and promises that reach the restarted node only through a third node.

Treating every length exactly needs a search over fillings inside the validator, and that search must be exhaustive to be
sound. It was not built.

## Closing gaps instead of reasoning across them

The search above never fills a gap that must hold a send which a peer received, while the validator treated that gap as
any event. Such a gap was in about four of ten misses. Counts are misses with 1% drops on 428 traces, ten patterns each.

| Change | Result |
|---|---|
| Together: restore sends from receipts; keep what a node owes through its own commit index; attribute a commit after a gap to the leader; check the voters in the acknowledgement of an install | 170 to 112 |
| Restored sends alone, switched off on 429 other traces | 177 to 136 |
| Two single gaps hide only two captures | 13 to 10 for that cause |
| An observed vote for another candidate precedes a campaign | 30 to 27 for that cause |
| Check a vote's origin also when its campaign was observed | 46 to 29 for that cause, on another seed |
| A third pass that collects facts with the restored sends | None on two seeds. Added in 2dfa076, removed in 2b2d149; with an array of intervals, 8.7 ms became 5.8 ms |

Options for locating a missing send:

| Option | Result |
|---|---|
| Causal order | Not built: it bounds the send from above only, and an earlier gap can nearly always hold it |
| Assume ordered ids when the observed ones increase | Rejected: a recorder with two sending threads swaps ids rarely, and the swap may be the unobserved one |
| A manifest key that declares ordered ids | Chosen. The simulator and the server already had them |

The mutants in `mutants/unseen` showed a miss without any gap: a leader that commits an earlier term's entry by count passed in
20 of 20 per-node traces, because another leader might have committed it. Only leaders with an entry in its log can have, and
their last commit index is often observed; now 20 of 20 are rejected. With 1% drops 181 of 193 are still missed, because any earlier
gap of either leader may hide the commit or a later term.

The denominator is too large. A one-off search with more fillings (a hidden install of any saved entry, a hidden recovery with
another configuration, a restart and campaign of a crashed peer) explained 112 of 574 misses on two seeds that included the unseen
mutants. The benchmark keeps its search, so that its figures stay comparable. Lost tails vary most, because the ten patterns of
one trace agree: a seed used for tuning gave 94.5%.

Two false alarms were older than these changes:

| False alarm | Found by | Fix |
|---|---|---|
| A node that granted a vote was never that term's candidate, but it may be after a lost disk | Reading the rule beside `lost-disks.md` | The fact does not hold for a node whose disk was replaced |
| After a replayed append the durable index is an upper bound, and a commit made it a promise | 1 of 16,510 patterns with 10% drops. One pattern for each of 9,000 traces had not shown it | The leader promises its copy only after an observed notice |

So many patterns for each trace find more than many traces do.

## A trace without a quorum

A leader's file alone used to pass. Requiring every voter would make a silent node inconclusive, and requiring a majority of
every configuration would do so after any voter change with one. A pass needs a majority of one saved configuration, and a file
counts only if its node took part in the protocol, so that a file of one line does not.

## Encodings

Both encodings and the JSON Schema are derived from the event records by reflection, so no field list exists twice, except
in `TraceDigest`, which runs for every simulated event (15 ns) and has a test that alters each field. Binary records are
escaped lines, not length-prefixed frames, so one reader handles cut tails and line numbers for both. Hashes are
hexadecimal strings because jq and JavaScript round integers above 2^53.

Parsing dominates `validate`. Keeping up to 250,000 parsed events for the second pass, with cheaper duplicate-key
detection, took a trace with gaps from 1.24-1.40 s to 1.15-1.20 s (three alternating runs).

## Scaling

Ten times the events first cost 25 times as much. Most of that was the benchmark: it sorted the simulator's records by node
and so read memory with a stride. With the trace read back from files, 589,000 events take 42 to 51 ms, not 100. The rest
was real. Finding what was committed by a term walked every term without an observed commit; a sorted map took the
pattern without notices from 125-149 ms to 41-50 ms. A shortcut for prefix tests against the root gained nothing measurable.

50,000 unordered events seemed to take either about 6 ms or about 25 ms. Preemption and heap growth were wrong guesses. The
compilation log showed the cause: each new trace or gap pattern takes a new branch, which discards the three dispatch methods
with all rules inlined. Recompiling takes about 250 ms for each of two, while the benchmark's 16 repetitions ran in profiling code. Repeating
the traces three times did not help, because every repetition drew new gaps. The benchmark now runs all cases in rounds until
the compiler is idle. The unchanged validator then takes 3.8 to 4.4 ms on an idle machine, so it had never been slow.

Tracking sends costs 0.3 ms of that without gaps. A cache for `findSaved` and a bit filter before the lookup of restarts gave
no gain above the noise of a busy machine, and were not kept. With 30% drops, ten times the events still cost 14 times as much, as
before these changes; the profile of the long trace adds lookups in each term's hash map of entries.
