# An interrupt closed a channel only with simulated threads

- State: fixed
- Found by: an independent model tester
- Test: `ExecutorTasksTest.interruptClosesChannelAndEndsWithItsTask`

## Symptom

A library whose timer task interrupts itself before each save commits nothing on a real JVM. It passed with
`threads=executors` and `threads=none`.

## Cause

The disk got the interrupt status only with `threads=simulated`.

## Fix

It gets the status in every mode. With `threads=none` that is the status of the checker's thread, which is saved and restored
around each task.
