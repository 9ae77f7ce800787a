# Unanswered deletes make the linearizability search quadratic

- State: fixed
- Found by: `check --target raft-server --runs 10000 --seed 70301`, where two runs spent minutes in the search
- Test: `LinearizabilityCheckerTest.agreesWithEnumerationOfAllOrders` checks the results; no test asserts the speed

## Symptom

A history with thousands of calls that timed out takes minutes, although the search stays within its count of prefixes.

## Cause

A delete without a response stayed in the pending list of every later prefix, and each step copies and scans that list.

## Fix

Such deletes are interchangeable, so the state only counts those that it has used. A history of 60,000 answered calls and 3,000 such deletes took 0.5 s instead of 3.7 s, in one run each.
