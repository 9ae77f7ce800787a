# A merge check leaves about one harmless change in seven undecided

- State: open
- Found by: [a blind score](../day.md#the-blind-score)
- Test: `GateIT.aRenamedFileIsUndecidedBecauseOfOpenBug`

## Symptom

18 of 120 harmless changes exited with 3 instead of 4. None was blamed. In the test, a library with a missing sync only renames its log files.

## Cause

| Why | Gates |
|---|---|
| A renamed file or an extracted method gave an old bug a new signature | 8 |
| A fix uncovered a bug that the old build never reaches | 4 |
| A finding of one run, which the old build never showed, and no variant blamed | 4 |
| An inconclusive run of MicroRaft in `settle_under_load` | 2 |

## Fix

None. A renamed bug and a regression that replaces an old bug with the same symptom give the same counts, so accepting the first would pass the second.
[The merge gate](../merge-gate.md) has the rules that were tried.
