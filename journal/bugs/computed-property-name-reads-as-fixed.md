# A finding read as fixed without a `-D` option whose name the library computes

- State: fixed
- Found by: a review of an [earlier fix](finding-without-its-properties-reads-as-fixed.md)
- Test: `MissingEvidenceIT.aPassWithoutAPropertyWithAComputedNameIsNoFix`

## Symptom

`replay` exited with 0 on a build that still had the bug, if the library derived the property's name, for example from a constant in upper case.

## Cause

A missing option mattered only if a jar held its name or a prefix of it.

## Fix

[A replay without the option](iterated-property-reads-as-fixed.md) decides whether the finding needs it. A first fix recorded the names that a target looks up, which missed a loop over all properties.
