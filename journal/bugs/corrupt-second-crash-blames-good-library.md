# A sweep blamed a refusal to start on a damaged disk that a step replaced

- State: fixed
- Found by: an independent model tester
- Test: `ReplacedDiskSweepIT.refusalOfADamagedDiskIsExempt`

## Symptom

With `disk.model: corrupt`, `sweep.recovery`, and `lose_disk` 38 ms after the swept calls, the bundled library got status 3:
"node B alone does not recover correctly".

## Cause

[The recovery alone](sweep-passes-second-crash-before-replaced-disk.md) counted every refused start as a failure, also after damage to synced data.

## Fix

`Prober` now judges these recoveries, and excuses what it excuses in a search. With `sweep.recovery`, the message says that a second crash may be the cause.
