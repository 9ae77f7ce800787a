# CI did not notice a stale patch in seven sets of mutants

- State: fixed
- Found by: a review of the CI scripts
- Test: `mutants/compile`

## Symptom

A change of the library could break any patch in `reported` to `reported-5`, `narrow` and `kinds` while CI passed.

## Cause

`mutants/verify` skipped these sets, because their campaigns take too long for CI.

## Fix

`mutants/verify` applies and compiles each of these patches. That took two CPU minutes on a busy machine, and runs beside its other checks.

CI runs no campaign on them, so only `benchmarks/detection` shows a lost detection. A legal variant gets 500 runs with one seed.
