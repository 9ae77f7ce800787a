# A trace with gaps gets a partial pass

## Problem

`validate` said `pass` for traces that no filling of their gaps explains ([the bug](bugs/unfillable-gap-passes.md)). Each rule asks alone
whether a gap can hide what it needs, so one missing event can satisfy two rules. A gate read exit status 0, and the lines
`not observed` above the verdict changed nothing.

## Options

| Option | Result |
|---|---|
| More rules for single gaps | Three rounds took the unrejected traces of `GapEnumerationTest` with one dropped event from 10,940 to 8,107 of 32,768. The package `partial` grew from 1,378 to 2,376 lines |
| Search the fillings | It rejected 5 of 15 good traces, and took 236 s for 24,032 events |
| Call every trace with a gap `inconclusive` | Sound, but it merges a recording that shows nothing with one that lacks a timer event |
| Each rule reports when it relies on a gap | Not built. `rules` and `outcome` read the gap state in about 40 places, and `Model.complete` in more. One place that forgets to report is a false pass again |
| `pass` only while `Model.complete` holds | Chosen |

## Decision

`Model.complete` is true only while every event was seen in real-time order. A gap, a lost tail or a disk of unknown origin clears it, and
an unordered pass starts without it. While it holds, the rules are those that judge a simulated run. So `TraceValidator.finishTrace`
gives `pass` only with that flag, and `partial-pass` (exit status 4) otherwise. A new rule cannot forget this. Rejections and
inconclusive answers are unchanged.

A gap that hides only a timer event also gives `partial-pass`, since nothing says what it hid.

## Complete traces without an order

At first no real cluster's trace could pass, so a gate could not tell a complete recording from one that had lost events.

| Option | Result |
|---|---|
| `pass` if no sequence number or incarnation's end is missing | Unsound: a file that ends early shows neither, and the unordered rules assume any events past its end |
| Require a record at the end of each file | Not built: no recorder writes one |
| A witness: one causal order of the events that the rules for complete traces accept | Chosen |

`CompletenessCheck` merges the files so that each send precedes its receipts, and validates that order with `Model.complete`. A missing
send stops the merge, and a rule that needs an unrecorded event rejects; both leave `partial-pass`. The order is not that of real time,
so it bounds no read, and the output lists that as `unchecked`. The unordered pass has already compared reads along messages.

A trace of three server processes under load, with 5,493 events, passed once its incarnations were renumbered to 1 with retained disks. As recorded
it stays a partial pass: on an empty disk the server cannot tell a first start from a lost disk, and counts from the clock.

Like a trace with steps, a passing trace may be a prefix of the execution. The merge tries one order, so a complete trace may still get
`partial-pass`. It costs one more read, and a set of the sent message ids.

## Gap reasoning in the rules

The rules had 24 accesses to 13 fields of `GapState`, such as `node.gap.expiredHorizon.term.number`. Each is now a named method, such as
`mayHideElection(term)`, and `ArchitectureIT` keeps the fields out of `rules`. No verdict changed. The larger design, one three-valued interface
for every fact, was not built: the rules still test `Model.complete`, and treat a null as unknown.
