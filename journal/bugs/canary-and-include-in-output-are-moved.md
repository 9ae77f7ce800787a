# A canary or included file in the output directory was moved

- State: fixed
- Found by: an independent model tester
- Test: `OutputReuseIT.keepsTheCanaryAndIncludedFiles`

## Symptom

With a canary in `OUTPUT/builds/` or an included file in `OUTPUT/findings/`, a second execution of one command exited with 2.

## Cause

The list of inputs that stay in place omitted both.

## Fix

`InputReader.listInputPaths` lists every path that a configuration names. The second JVM of `--fail-fast` receives the same list.
