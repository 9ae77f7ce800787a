# A finding read as fixed without a `-D` option that the library finds by iterating

- State: fixed
- Found by: the fix of [computed names](computed-property-name-reads-as-fixed.md)
- Test: `MissingEvidenceIT.aPassWithoutAnIteratedPropertyIsNoFix`, `MissingEvidenceIT.aPropertyThatALoopOnlyCopiesPreventsNoFix`

## Symptom

`replay` exited with 0 on a build that still had the bug, if the option was missing and no jar had a prefix of its name.
Conversely, a library that passed each listed name to `System.getProperty` made a CI job's build number prevent each fix.

## Cause

The sandbox recorded the names that a target looked up. A lookup does not show whether a finding needs the option, and a loop or an unmodified class makes none.

## Fix

When `check` or `confirm` writes a finding, another JVM replays it without the options that no jar names. If the trace differs, each is omitted in turn.
`finding.needed_properties` lists those that change the trace, and all of them if the time limit left no time for the trials. The record of lookups is removed.

With such options, that costs a JVM start and a replay for each finding, and one more for each option if any is needed.

Counting every option after a call of `System.getProperties` had let an unrelated option prevent each fix on Ratis, Kafka and ZooKeeper.
