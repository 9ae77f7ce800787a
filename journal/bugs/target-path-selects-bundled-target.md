# `--target ./raft` checked the bundled library

- State: fixed
- Found by: an independent model tester
- Test: `TargetBundleTest.neverResolvesAPathToABundledTarget`, `CheckedInputsIT.eachWayToNameABuildAndEachPrintedCommandShowsItsBug`

## Symptom

A faulty bundle in `./raft` passed. None of its jars was opened.

## Cause

`TargetBundle.locate` resolved every name against `HOME/targets` first, and `HOME/targets/./raft` exists.

## Fix

A name with a separator is only a path. Trying the path first was rejected, because `--target raft` would depend on the working
directory.

A baseline of `raft` is still accepted for `./raft`. Its findings are only rerun, as they are after `--library`.
