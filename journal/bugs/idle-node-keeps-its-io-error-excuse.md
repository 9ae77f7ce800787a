# The manual misstates how long an I/O error excuses an exception

- State: fixed
- Found by: an independent model tester
- Test: `ExemptionTest`

## Symptom

A node handled a failed deletion and was idle for ten minutes. An unrelated exception was then excused, although the manual allowed only one with that error as its cause "much later".

## Cause

The excuse ends once the node has synced a file and applied a command after a grace period. An idle node does neither.

## Fix

The manual states that condition. A time bound would blame a correct library, which may first meet an error's consequence at its next write.
