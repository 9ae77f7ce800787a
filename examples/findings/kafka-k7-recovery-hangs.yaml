# B loses power after it rolls, with the end of the previous segment unsynced.
# Expected: hung during recovery
version: 1
target: kafka
library: {metadata.log.segment.ms: 200}
steps:
  - elect: A
  - write: 2
  - wait: 500ms
  - write: 1
addressed_faults:
  - {node: B, incarnation: 1, phase: follower, role: "__cluster_metadata-N/N.log", call: sync, occurrence: 3, kind: process-kill}
  - {node: B, incarnation: 2, phase: follower, role: "__cluster_metadata-N/N.log", call: sync, occurrence: 1, kind: power-loss, loss: data}
