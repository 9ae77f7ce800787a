# A missing jar is a stall if the library catches the error

- State: fixed
- Found by: an independent model tester
- Test: `ClientLevelTest.caughtErrorOfTheBundleIsNoStall`

## Symptom

A correct server first used a missing class in a task whose future nobody read, and got `no-progress`. A merge gate whose old build lacked a jar took a new stall for a pre-existing one.
An `InvalidSettingException` in `openClient` was reported as the server's stall too.

## Cause

A caught `LinkageError` was forgotten, and a client's call turned every exception into a failed operation.

## Fix

A stall is an error if a running node caught a `LinkageError` during the stall, or if one has ended an executor's task since its last progress. Static initializers and a start that succeeds may still probe for optional classes. A client's exception ends the run if it would do so on a node.

## Failed attempts

Counting every such error since the last progress let one probe for an optional class hide a real stall.
