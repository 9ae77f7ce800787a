# A handled I/O error excuses a later stall

- State: not a bug
- Found by: an independent tester
- Test: `LivenessCheckTest.ioErrorExemptsAStallUnlessTheTargetDeclaresProgress`

## Symptom

Without `PROGRESS_AFTER_IO_ERROR`, a stall one minute after a handled error passes.

## Cause

That is a listed excuse. An error can legally end one part of a node, such as its snapshots, while it still syncs and applies. The
stall then shows only at the next install.

## Fix

None. Ending the excuse when the node works again would report such libraries. A target that claims more declares the capability,
and runs without an error still find an unrelated stall.

The tester's script expects a violation from an adapter that it has stripped of the capability. Its report counts the excuse in
all 20 runs, and the unchanged adapter gets `no-progress`.
