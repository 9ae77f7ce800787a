# B is killed after it creates the segment for an installed snapshot, before it renames the old
# one.
# Expected: recovered a log that lacks indexes
version: 1
target: kafka
steps:
  - elect: A
  - write: 2
  - isolate: B
  - write: 2
  - snapshot: [A, C]
  - heal: B
addressed_faults:
  - {node: B, incarnation: 1, phase: install, role: "__cluster_metadata-N/N.log", call: rename, occurrence: 1, kind: process-kill}
