# B loses power in an install, with a new segment that has no index and an old one that ends in
# zeros.
# Expected: CorruptRecordException
version: 1
target: kafka
steps:
  - elect: A
  - write: 10
  - snapshot: [A, C]
addressed_faults:
  - {node: B, incarnation: 1, phase: follower, role: "__cluster_metadata-N/N.log", call: sync, occurrence: 3, kind: process-kill, downtime: 1s}
  - {node: B, incarnation: 2, phase: install, role: "__cluster_metadata-N/N.log", call: rename, occurrence: 1, kind: power-loss, loss: size-before-data}
