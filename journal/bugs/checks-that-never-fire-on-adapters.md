# Some checks could never fire on the third-party adapters, and counted as passed

- State: fixed
- Found by: [the coverage of rules](../rule-coverage.md)
- Test: `RuleCoverageIT`

## Symptom

No run on MicroRaft or Kafka could break `voters-not-saved`, none on Ratis or SOFAJRaft `index-disagrees-with-content`, and none
on four targets `refused-command-applied`. Their reports did not say so.

## Cause

These checks need an optional report, which the adapters did not make.

## Fix

The adapters report voter changes and saved snapshots. The four libraries promise no definite refusal, so that check waits for
`DEFINITE_REFUSALS`, and is listed as unchecked.
