# `force-store-start` lost a finished campaign

- State: fixed
- Found by: an independent model tester who audited the promises
- Test: None; the code is [deleted](../replicated-ledger.md)

## Symptom

The primary was lost and the synchronous standby returned empty. After the forced start, the lagging standby served without the campaign.

## Cause

A forced election counted the empty member as present.

## Fix

A forced election needs two logs. With one, the script refuses unless it is given `--accept-data-loss`.

No start can recover the commits, since both of their copies are absent. Nor can the script refuse an old disk: it equals the disk of a member that lagged.
Committing on all three members would prevent the loss, but any failure would then stop the store.

The tester's script requires both the start and the absent commits. After the refusal, the former primary's return restores the
campaign.
