# A campaign without memory ended with "Self-suppression not permitted"

- State: fixed
- Found by: CI
- Test: `FailureStatusIT.anOutOfMemoryErrorThatSuppressesItselfIsStillReportedAsOne`

## Symptom

Under load, `anOutOfMemoryErrorOutsideARunEndsTheCampaign` got that message, with the right status, instead of the advice to raise the heap.

## Cause

The JVM reuses one `OutOfMemoryError`. A try-with-resources that meets it twice wraps it in an `IllegalArgumentException`, whose message the command printed.

## Fix

The command unwraps the error, and reports it like any other lack of memory.
