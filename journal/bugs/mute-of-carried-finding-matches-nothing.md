# The mute of a carried finding "matched no finding"

- State: fixed
- Found by: an independent model tester
- Test: `BaselineChainIT.aMuteMatchesACarriedFinding`

## Symptom

`--fail-fast` stopped at a new bug and carried a muted baseline finding as `ongoing`. The report said that its mute matched nothing.

## Cause

Mutes were matched only with the campaign's confirmed findings.

## Fix

A mute also lists the earlier findings that are not `fixed`. A group of earlier findings is muted if all its ongoing ones are.
