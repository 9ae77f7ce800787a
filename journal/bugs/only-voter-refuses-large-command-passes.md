# An only voter that refuses every large command passes

- State: open
- Found by: an independent model tester
- Test: `MissedBugsIT.reportsTriggeredMutant`

## Symptom

With `cluster.voters: 1`, a script with an optional write of 3 MiB passes `pending-byte-count-leaks`. Two voters give `no-progress`.

## Cause

[The check of refused sizes](refused-large-command-passes.md) needs a successor that accepts the size.

## Fix

None; the test is expected to fail. Without a successor, this mutant answers like `legal/large-commands-refused`, which must pass.
A restarted incarnation could serve as the successor. That was not tried.
