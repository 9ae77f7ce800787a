# The checker's process id reached the library

- State: fixed
- Found by: an independent model tester
- Test: `HostIndependenceTest.processPropertiesAreConstants`, `HostIndependenceTest.reportsEscape`

## Symptom

With the process id in a file name, no finding replayed in a fresh JVM.

## Cause

`ProcessHandle` was neither replaced nor an escape. Nor were the time of a ZIP entry, key generators,
`RandomGeneratorFactory`, `file:` URLs and `MemoryMXBean`.

## Fix

The id and the heap are constants. A ZIP entry gets the node's time, and a `file:` URL the node's disk. Key generation,
unseeded factories and other processes are escapes.
