# The merge gate counted one seed as many variants

- State: fixed
- Found by: an independent model tester
- Test: `FindingComparisonTest.variantsWithOneSeedCountOnce`

## Symptom

MicroRaft's election noise rose from 100 to 150 ms, and the gate blamed that edit for a stalled election.

## Cause

30% of the variants of a finding with a fault keep its seed, and only move the fault. Their traces differ, so each counted towards the twelve that blame needs.
But the search had selected that seed for its timing on the new build, and any change of timing makes it an ordinary seed on the old one.

## Fix

Blame needs twelve different seeds. [merge-gate.md](../merge-gate.md#one-seed-is-one-sample) has the measurements.
