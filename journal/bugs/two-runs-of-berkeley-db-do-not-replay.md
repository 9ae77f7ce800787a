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

Unknown, but not the shared state of dependencies that the error message names: the bundle has none.
The difference is deterministic. `check` of that one scenario in a fresh JVM always gives the violation's digest, also without probes, and `replay` always gives the other.
The repetition of the determinism check differs from the first execution too. So the search's first execution differs from a replay, perhaps through what observes it.
The scenario uses `starve` preemption and assertions.

## Fix

None yet.
