# `fleet audit` missed a conflict after the verdict

- State: fixed
- Found by: a code review
- Test: `CoordinatorTest.auditFindsLostAndDoubleCountedResults`

## Symptom

A worker's log had the answer `CONFLICT`, but the audit was clean.

## Cause

The audit counted only stored conflicts, and a stopped campaign stores none.

## Fix

It also counts the conflicts in the logs.
