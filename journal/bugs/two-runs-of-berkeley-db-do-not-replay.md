# Two runs of a campaign on Berkeley DB JE do not replay

- State: open
- Found by: an independent model tester
- Test: none, since only a campaign with an adapter outside this repository has shown it

## Symptom

A campaign of 300 runs on Berkeley DB JE 18.3.12 ran on six threads and JDK 25, at the level `CLIENTS`. Two of its 15 signatures did not replay.
The campaign reported both as errors, and not as findings.

One of the two runs had 7,541 events and a violation. Three fresh JVMs agreed on 10,308 events and a pass.
Twelve neighbouring runs replayed to their recorded digests, and the campaign's seven repeated runs matched.

## Cause

Unknown. The bundle has no dependencies, so the remedy in the error message does not apply.
The state that runs can still share is that of enums, of classes that are taken for constants, and of the JDK.

## Fix

None yet.
