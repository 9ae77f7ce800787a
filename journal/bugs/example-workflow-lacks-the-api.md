# The example workflow cannot build an adapter on a fresh runner

- State: fixed
- Found by: an independent model tester, as a new user
- Test: `.ci/adapter-example`

## Symptom

Maven could not resolve `crashpoint-target-api`.

## Cause

The release's `repository/` is the only source of that artifact, and no step copied it.

## Fix

The installation step copies it. CI builds the example adapters after that command. The whole workflow has not run on GitHub.
