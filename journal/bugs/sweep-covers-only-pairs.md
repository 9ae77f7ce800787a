# A sweep can omit a second crash that release 0.4.0 tried

- State: fixed
- Found by: [a comparison with release 0.4.0](../sweep-by-recovered-state.md#result)
- Test: `FirstCrashSelectionTest.secondCrashAfterOneOfSeveralLeftoversIsFoundInTheSecondPass`

## Symptom

On Ratis, 0.4.0 reported two signatures that this version does not, each with two of three seeds. One is `unsynced-write-907ea8a805`, a form of R5. This version reports
a missing sync of the same write under another signature. The second was not identified. No rule was lost, and neither miss was traced to its cause.

The test has a constructed case that passed falsely: a recovery fails only after a second crash, and only if the first left particular bytes in a file.

## Cause

Every disk of a first crash is recovered and checked. But second crashes followed only enough first ones to pair each recovered state with each call, file size,
unsynced effect, promise and step. A bug that needs two of these together, particular bytes, or another timing could fall between them.

## Fix

A sweep without a violation makes a [second pass](../sweep-by-recovered-state.md#a-second-pass-before-a-pass), which runs the rest of `sweep.audit_percent: 100`.
A sweep with a violation still ends after the selected crashes, so it can lack a signature, as on Ratis.
