# A release cannot build a mutant of `raft-server`

- State: fixed
- Found by: an independent model tester, as a new user
- Test: `.ci/release`

## Symptom

`mutants/build --target raft-server` and `deploy/build-image` ended with errors of `find` and the shell.

## Cause

The release lacked the server's sources, and the scripts expected the layout of a checkout.

## Fix

The release has those sources, and `mutants/build` finds its jars. `deploy/build-image` says that it needs a checkout:
an unpacked release may hold its user's tokens and reports, which must not enter an image.
