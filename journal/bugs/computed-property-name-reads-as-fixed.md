# A finding read as fixed without a `-D` option whose name the library computes

- State: fixed
- Found by: a review of an [earlier fix](finding-without-its-properties-reads-as-fixed.md)
- Test: `MissingEvidenceIT.aPassWithoutAPropertyWithAComputedNameIsNoFix`

## Symptom

`replay` exited with 0 on a build that still had the bug, if the library derived the property's name, for example from a constant in upper case.

## Cause

A missing option mattered only if a jar held its name or a prefix of it.

## Fix

The sandbox records the names that a target looks up, and those options matter too.

Counting every name after a call of `System.getProperties` did not work: runs of Ratis and Kafka make that call, so a CI job's build number would prevent each fix.
A loop over all properties, and a lookup in an unmodified class, are therefore still judged by the jars' text.
