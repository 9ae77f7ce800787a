# The release's systemd units do not start, and its adapters have no sources

- State: fixed
- Found by: an independent model tester
- Test: `.ci/release`

## Symptom

The units in the archive started `cli/src/main/bin/crashpoint`, which only a checkout has. The manual cites `targets/raft-server` and other adapters as examples, but the archive held only their jars.

## Cause

The archive copied the checkout's units unchanged. The link check passed, because a bundle has the same path as its adapter's module.

## Fix

`release` points the units at `bin/crashpoint`, and adds `targets/*/src/main`.
