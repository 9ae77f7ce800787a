# An only voter that refuses every large command passes

- State: fixed
- Found by: an independent model tester
- Test: `MissedBugsIT.judgesOnlyVoterThatRefusesLargeCommand`

## Symptom

With `cluster.voters: 1`, a script with an optional write of 3 MiB passes `pending-byte-count-leaks`. Two voters give `no-progress`.

## Cause

[The check of refused sizes](refused-large-command-passes.md) needs a successor that accepts the size.

## Fix

The check kills the process of an only voter that has refused the size for the whole bound. Its next incarnation is the successor.
`legal/large-commands-refused` refuses again, and passes. So would a faulty library whose refusal survives a restart.
