# Confirming on many threads could exhaust the memory

- State: fixed
- Found by: a campaign on Ratis
- Test: `ReplayJvmPoolIT.manyThreadsShareTwoChildJvms`

## Symptom

Three Ratis campaigns, two of them triaging on 20 threads, exhausted a machine and left no report.

## Cause

Each thread could start a child JVM with the heap limit of its parent. That is the only unbounded use that a reading found; the
incident was not reproduced.

## Fix

A campaign has at most two child JVMs in a process. Many findings that appear at once are confirmed more slowly.
