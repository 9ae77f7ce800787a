# A sweep omits second crashes after the recovery

- State: open
- Found by: [a comparison with a reference sweep](../sweep-skipping.md)
- Test: `known-bugs/sweep-omits-second-crashes-after-recovery/repro`

## Symptom

The deciding case passes the mutant `overlap-truncated-then-rewritten`. A crash in the install, and a second one after the recovery, lose an entry.

## Cause

`sweep.recovery` covers the recovery, the first call after it, and the promises about unsynced state. A restarted node then makes calls
that the run without a crash never makes, and these get no crash.

## Fix

None; no fix was tried. Covering the calls up to the next install would raise the second crashes from about 30,000 to about 145,000.
