# The charges for copies made a large initializer exceed 64 KiB

- State: fixed
- Found by: an independent model tester
- Test: `WorkloadIT.passesWorkloadWithLargeArrayLiteral`

## Symptom

With an array literal of 2,600 rows, every run was an error with `MethodTooLargeException`.

## Cause

`CopyCosts` added 4 bytes to each allocation.

## Fix

`CopyCosts` is deleted, which [reopens its case](computation-escapes-work-budget.md).
