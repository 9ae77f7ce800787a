# A finding that needs a `-D` option read as fixed without it

- State: fixed
- Found by: an independent model tester
- Test: `MissingEvidenceIT.aPassWithoutAPropertyThatTheTargetMayReadIsNoFix`

## Symptom

`replay` exited with 0 on any other build, although that still had the bug.

## Cause

A finding file recorded no system properties.

## Fix

Its header has `system_properties`, with each name and a hash of its value. A pass with another value is no fix, if the jars hold that name or a prefix of it. A first version compared every option, so that a CI job's build number prevented each fix. Files of earlier releases lack the key, and are judged as before.
