# A gate marked an old bug as introduced by a refactoring

- State: fixed
- Found by: an independent model tester
- Test: `FindingComparisonTest.variantsThatFailOnlyOnTheOldBuildOffsetTheBlamingOnes`

## Symptom

An extracted method gave an old missing sync a second signature, and another timing made 13 of 128 variants fail only on the new build.

## Cause

The gate counted no variant that failed only on the old build. With other timings, both kinds occur by chance.

## Fix

It counts the variants in which only the old build fails, by [the same bug](../matching-findings.md). If they are a quarter as many as the blaming ones, the finding is undecided.
