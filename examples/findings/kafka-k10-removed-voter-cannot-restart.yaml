# B votes for itself in an election that another node wins, is removed, and restarts.
# Expected: must be in the set of voters
version: 1
target: kafka
seed: 13
steps:
  - write: 1
  - wait: 1s
  - change_voters: [A, C]
  - wait: 100ms
  - crash: {nodes: B, kind: process-kill}
addressed_faults:
  - {node: B, incarnation: 1, phase: follower, role: "__cluster_metadata-N", call: sync-directory, occurrence: 2, kind: process-kill, downtime: 500ms}
