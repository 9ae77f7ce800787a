# `validate` passes some traces that no filling of their gaps explains

- State: fixed
- Found by: a benchmark
- Test: `ValidateCommandTest.traceThatNoFillingExplainsIsNoPass`, `LegalBehaviourTest.givesNoPassIfAnyOneEventIsMissing`, `GapEnumerationTest`

## Symptom

A follower lacks two events, then reports three conflicting entries durable. It held none, and one event adds at most one
of them, yet the trace passes.

## Cause

Each rule asks only whether a gap can hide what that rule needs, so one missing event can excuse two rules.

## Fix

Such a trace now gets `partial-pass` and exit status 4, with a list of what is missing. Only a complete trace can `pass`
([partial pass](../partial-pass.md)).

## Earlier attempts

These reject more traces, and stay. Old gaps expire, and the hidden events of elections and [commits](short-gap-excuses-commit.md) are counted. An exact
answer needs a search of all fillings, which grows exponentially with the gap.

The first reproduction had an acknowledgement and a campaign that each needed a notice. It is rejected now: if a message needs a
vote that only one missing event can have stored, that event hides nothing else (`SingleGapTest`). The first version of that fix
took a queued append request for proof of a leadership, and raised a false alarm in a test.

Of the 32,768 contradictory traces with one dropped event in `GapEnumerationTest`, 10,940 were not rejected before that fix, and
9,923 after it. The benchmark's remaining passes have many different shapes, most with two or more missing events.

The second reproduction acknowledged a new entry after one missing event. Only an install can append and sync at once, so that entry
now counts as saved, and must agree with the saved history (`SingleGapTest.hidesNoSyncInAMissingAppend`). That leaves 9,030 of those traces.
The reproduction itself had a filling: its entry can be saved past the ends of the files, and no rule requires a message or an
`install_started` before an install (`SingleGapTest.acceptsAnInstallOfOneEvent`).

A leader's missing append was also taken for a possible change to a smaller quorum, although a follower had recorded it as a command
(`SingleGapTest.hidesNoVoterChangeInAKnownCommand`).

The third reproduction reported two conflicting entries durable after one missing event. The new entries that notices, acknowledgements
and the next append name must now lie in one history, and be saved unless one append explains them
(`SingleGapTest.addsOneHistoryInAMissingEvent`, `hidesNoTwoAppendsInAMissingEvent`). That leaves 8,107 of those traces.

A search was tried and dropped. For each single gap, it validated the trace with each candidate event that the other records suggest, and rejected it if
none passed. Of 15 good traces with 1% of their events dropped, it rejected 5, each at a missing send, for which it had no candidate.
It took 63 s for 11,511 events and 236 s for 24,032, on busy cores. More candidates add to that time, and a gap of N events needs their Nth power.
