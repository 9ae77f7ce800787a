# An install sweep omits work that a timer delays

- State: fixed
- Found by: a code review
- Test: `SearchLimitsIT.installSweepIncludesWorkThatATimerDelays`

## Symptom

A library writes a file 5 s after an install. A sweep with `phase: install` has no crash at that write; one with `phase: any` has.

## Cause

The sweep takes the calls of the phase, and those within one election timeout plus the time allowed for a snapshot. Nothing tells
it that a later timer belongs to the install.

## Fix

The window is deleted: the sweep takes every later call of the incarnation. Any longer window would have the same limit.

A script that goes on for long after its install gets more runs. The deciding case has 1,206 with seed 1, as before.
