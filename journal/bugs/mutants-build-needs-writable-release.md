# `mutants/build` fails in a release that its user cannot write

- State: fixed
- Found by: an independent model tester
- Test: `.ci/release`

## Symptom

In a release that root had unpacked, another user got a stack trace instead of a jar.

## Cause

The script always cached in `build/mutants` of the installation.

## Fix

It falls back to `crashpoint/mutants` in the user's cache directory.
