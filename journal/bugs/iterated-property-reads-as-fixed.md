# A finding reads as fixed without a `-D` option that the library finds by iterating

- State: open
- Found by: the fix of [computed names](computed-property-name-reads-as-fixed.md)
- Test: `MissingEvidenceIT.aPassWithoutAnIteratedPropertyReadsAsAFixBecauseOfOpenBug`

## Symptom

`replay` exits with 0 on a build that still has the bug, if the option is missing and no jar has a prefix of its name.

## Cause

The library never asks for the name, so the sandbox cannot record it. The same holds for a lookup in an unmodified class.

## Fix

None. Counting every option after a call of `System.getProperties` let an unrelated option prevent each fix on Ratis, Kafka and ZooKeeper.
A replay without each option, when the finding is recorded, would decide it. That takes a JVM for each option, and was not built.
