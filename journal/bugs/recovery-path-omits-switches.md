# A sweep passes a second crash whose recovery differs only in a switch

- State: fixed
- Found by: an independent model tester of the sweep
- Test: `RecoveryPathTest`

## Symptom

A mutant's recovery read a stage byte, set a field by a `switch`, and overwrote the byte. After a second crash in between, its next append threw.
The deciding case passed it with the default seed, and caught the same mutant with an `if`.

## Cause

Second crashes share a run if their recoveries take equal paths. Only conditional jumps had probes, and no handler of `Throwable` had one.

## Fix

The instrumented copy also records the operand of each switch, and each such handler. They are no coverage sites, so the ranking of suspects is unchanged.
The mutant is caught with that seed, and the good library's deciding case has 5,011 runs before and after. Other libraries were not measured.

A `finally` has no probe, since its exception goes on to another handler. Dependencies, workloads and methods above 4,000 instructions [got theirs later](recovery-path-omits-workloads.md).
