# Below claim level `log`, a recovery without an applied voter change passed

- State: fixed
- Found by: an independent model tester
- Test: `ClientReplyTest.findsALostChangeWithoutALog`

## Symptom

B recovered other entries at the indexes of a change, and the old voters.

## Cause

Only command hashes were compared, and they are 0 for both.

## Fix

A recovered entry is also compared with the configuration that was applied at its index.
