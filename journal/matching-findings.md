# Matching a finding on another build

## Problem

The rerun of a baseline, `--bisect` and the merge gate each had a definition of the same bug, and read everything else as its absence.
A renamed method made a live bug `fixed`, and a renamed exception made its commit `good`.

## Design

`FindingMatcher` classifies every run. `ParsedSignature` splits a signature into a template and the names that an edit can change.
A differing name counts as evidence of another bug only if the build still has the recorded name, which its class files and its storage calls decide.

| Rejected | Why |
|---|---|
| No pass if any variant violates | No fix could be confirmed on a library with other bugs |
| A gate that compares the frequency of a rule | A frequent old `cannot-restart` would hide a new one |
| Every finding of the baseline is another bug | A night later, the renamed finding is in the baseline itself. Only findings that the history shows together count |

## Earlier builds

One id covered the bug of an earlier release and its return. The gate's replays, variants, search and baseline, and the mutes, would each have had to track which build a run began on.
Instead, `UpgradeTrial` marks the signature of a cause that may lie in the earlier build. A cause whose calls the node made after its upgrade does not.
Any other is marked unless the run without the earlier build shows it too. That trial alone was not enough: it usually misses the run's faults, which gave most bugs two signatures.
A stall, or a bug of both builds, can still have both. A mute or a `bugs` entry of the plain signature covers them.
