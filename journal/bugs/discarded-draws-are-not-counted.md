# The discarded draws of a variant are not counted, so a comparison runs far beyond its budget

- State: fixed
- Found by: a benchmark
- Test: `RerunBudgetIT.discardedDrawsCountAsWorkOfTheVariants`

## Symptom

Five of ten [gates of a reverted fix](../day.md#the-blind-score) of Ratis had not ended after 19 to 30 minutes. One comparison task ran for over 800 s.

## Cause

Drawing a variant takes a run for each fault, and is repeated up to eight times if a fault has no call left. The budgets of a rerun and
of a batch counted only the last draw.

## Fix

They count the runs of every draw. The minimum of 16 variants in a rerun, and of four pairs in a batch, remains. Those gates were repeated only without their history.
