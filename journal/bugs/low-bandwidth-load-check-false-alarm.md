# `settle_under_load` blamed the bundled library at a low bandwidth

- State: fixed
- Found by: an independent model tester
- Test: `MissedBugsIT.reportsSaturatedLinkAsInconclusive`

## Symptom

At 730 bytes a second, a voter change under load gave `no-progress`.

## Cause

Heartbeats left almost no capacity to drain the queue behind a slow chunk. The excuse ended with the transmission of that chunk.

## Fix

The excuse lasts until the link is next idle.
