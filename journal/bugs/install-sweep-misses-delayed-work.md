# An install sweep omits work that a timer delays

- State: open
- Found by: a code review
- Test: `SearchLimitsIT.installSweepIncludesWorkThatATimerDelays`

## Symptom

A library writes a file 5 s after an install. A sweep with `phase: install` has no crash at that write; one with `phase: any` has.

## Cause

The sweep takes the calls of the phase, and those within one election timeout plus the time allowed for a snapshot. Nothing tells
it that a later timer belongs to the install.

## Fix

None yet. Any longer window has the same limit, and a window without an end sweeps every later append. See [the rejected
alternatives](install-phase-ends-early.md).
