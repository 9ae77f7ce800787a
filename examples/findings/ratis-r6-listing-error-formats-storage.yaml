# B restarts, and one listing of its storage directory fails.
# Expected: recovered a history through index 0
version: 1
target: ratis
steps:
  - elect: A
  - write: 3
  - catch_up: all
  - crash: {nodes: B, kind: process-kill}
addressed_faults:
  - {node: B, incarnation: 2, phase: recovery, role: data-directory, call: list, occurrence: 2, kind: eio}
