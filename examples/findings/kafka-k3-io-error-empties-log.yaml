# B restarts on a full disk.
# Expected: recovered a history through index 0
version: 1
target: kafka
steps:
  - elect: A
  - write: 3
  - crash: {nodes: B, kind: process-kill}
addressed_faults:
  - {node: B, incarnation: 2, phase: recovery, role: "__cluster_metadata-N/N.snapshot", call: create, occurrence: 1, kind: enospc}
