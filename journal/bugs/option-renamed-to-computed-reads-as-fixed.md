# A finding read as fixed without its `-D` option once the library computed that name

- State: fixed
- Found by: an independent model tester
- Test: `MissingEvidenceIT.aPassWithoutAPropertyThatTheTargetMayReadIsNoFix`

## Symptom

A finding needs `-Draft.log.skipSync=true`, which its build names. A later build has the same bug, and joins that name from three parts. Without the option, `replay` exited with 0.

## Cause

`finding.needed_properties` omitted the options that the recorded build names, and `RecordingCheck` searched only the later build for them.

## Fix

The list has those options too. A deleted option and a computed name look alike, so a fix that deletes the option is confirmed only if it is still passed.
The test expected a pass without it, and now expects that only with it.
