# An unfinished change to one voter stops a group that is upgraded from 0.2.0

- State: fixed for a trusted start; the wait without one is not a bug
- Found by: a documented limit, which an independent model tester reproduced
- Test: None; the code is [deleted](../restore.md)

## Symptom

A leader of 0.2.0 appended a change to one voter that was down. After the upgrade no leader was elected, even with `--trust-disk`
on all nodes.

## Cause

Only the single voter may lead that configuration, and the holders of the entry refuse its older log.

## Fix

A trusted node may lead a joint configuration that it recovered, until it first knows a leader. It finishes the change and hands
over.

The group still waits for the operator, and must. The same disks arise if the single voter led the change, committed writes alone,
and was then rolled back. Serving would lose those writes silently.

A removed node of 0.2.0 that still ran could also make a restored voter lost, by its echo or by leading the configuration of one
voter. The [raised stamp](readded-voters-stop-group.md) voids the echo. The second is the old program's own behaviour, which no
later release can change, and it gives the voter real evidence of a rollback. The upgrade steps therefore stop removed nodes
first. This part is argued and was not run.

The tester's script accepts only service without `--trust-disk`, so it still reports the wait.
