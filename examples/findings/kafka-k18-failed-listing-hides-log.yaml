# B's recovery fails to list its directory, and takes it for empty.
# Expected: but it had acknowledged
version: 1
target: kafka
library: {metadata.log.segment.ms: 200}
steps:
  - elect: A
  - write: 1
  - wait: 300ms
  - write: 3
  - catch_up: all
  - crash: {nodes: B, kind: process-kill}
addressed_faults:
  - {node: B, incarnation: 2, phase: recovery, role: "__cluster_metadata-N", call: list, occurrence: 5, kind: eio}
