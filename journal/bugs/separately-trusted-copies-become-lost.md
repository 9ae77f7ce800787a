# Restored voters that were trusted one at a time became lost

- State: fixed
- Found by: an independent model tester
- Test: None; the code is [deleted](../restore.md)

## Symptom

After such starts, a plain start of all made two of three voters lost, and no leader was elected.

## Cause

A later backup held stamps that proved the rollback of the earlier ones. Trust overrode them only while both nodes ran.

## Fix

A trusted start drops the saved stamps of its peers. An untrusted old copy that only those stamps would expose is then unconfirmed instead of lost,
which the larger quorum makes safe. Saving the trust would be unsound, because it would return with every copy of the disk.
