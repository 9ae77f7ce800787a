# The replay of a repaired finding could take minutes without output

- State: fixed
- Found by: an independent model tester
- Test: `RerunBudgetIT`

## Symptom

`replay` tried other timings on one thread for over nine minutes, and printed nothing.

## Cause

Up to 119 neighbouring faults and at least 16 variants ran whatever they cost. Repeated draws and attribution were not counted.

## Fix

`RerunBudget` counts every run, prints a line for each twentieth of the budget, and ends the search. With fewer than 16 variants the replay is inconclusive.
A pass on fewer was rejected, since it would weaken the evidence of a fix. Campaigns and JUnit keep the whole search, so such a finding can still be shown to be fixed.
