# Long campaigns seldom let a node install one joint configuration over another

- State: fixed
- Found by: [the score on deep mutants](../deep-search.md#the-blind-score)
- Test: `FocusedRunTest.racesCutOffANodeInAVoterChangeThatTheOthersRepeat`

## Symptom

`configuration-comparison-omits-outgoing-voters` was found with 3 of 3 seeds by release 0.4.0, and with none by this version.

## Cause

The mutant needs a node that is cut off inside a voter change, and later installs another change to the same voters. A race's lagging node missed at most one whole change.
Only the older generators could reach more, by chance: 3 of 60,000 runs in 0.4.0. A long campaign gives them a third of their former share. No mask is involved in that.

## Fix

A quarter of the catch-ups without a diverged log now cut the node off inside a change. The others then usually change the voters, and change them back.
Of 30,000 scenarios of the generators `RACES`, `REPEATED_RACES` and `MIXED`, 2,474 had that start, and 20 of those showed the mutant. The good library passed 4,900 such runs.
This was designed with sight of the mutant, so its score is no longer blind.
