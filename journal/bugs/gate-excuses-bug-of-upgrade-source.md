# With `--upgrade-from`, a gate accepted a reverted fix as pre-existing

- State: fixed
- Found by: an independent model tester
- Test: `MissingEvidenceIT.theBugOfAnEarlierBuildDoesNotExcuseItsReturn`, `MuteTest`

## Symptom

The last release had a bug, the base had its fix, and the change reverted that. The gate exited with 4.

## Cause

The old build's runs also start on the release, and showed the release's bug under the same id.

## Fix

A violation that needs the earlier build has [a signature of its own](../matching-findings.md#earlier-builds). That costs one or two more runs for each violating run of an upgrade.
