# A stale `previous/lines.txt` changed a resumed campaign

- State: fixed
- Found by: an independent model tester
- Test: `OutputDirectoryTest.previousHoldsOnlyTheFilesOfOneCampaign`

## Symptom

Two JVMs gave another digest than one, and left a resume log.

## Cause

`previous/` was never emptied, so it mixed campaigns, and the second JVM read its baseline from there.

## Fix

The older report is removed first. The second JVM also [reads no baseline](second-jvm-loses-baseline.md).

The tester's script needs passing runs before a finding, but the first run now finds its mutant. With another mutant the digests
are equal.
