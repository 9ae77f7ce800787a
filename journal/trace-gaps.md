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
The rest are real misses: a gap is treated as any number of events, although its length is known. The enumeration
measures that: of the tiny traces that one missing event cannot explain, 37% pass. Tracking the length would need a
search over fillings. `vote-never-cast` needs every vote request since the last promise, and is nearly blind with gaps.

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
