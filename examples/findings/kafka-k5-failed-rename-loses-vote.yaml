# The rename of B's vote file fails, and B is killed inside the fallback.
# Expected: with no vote
version: 1
target: kafka
steps:
  - elect: A
  - elect: C
addressed_faults:
  - {node: B, incarnation: 1, phase: follower, role: "__cluster_metadata-N/quorum-state.tmp", call: rename, occurrence: 3, kind: eio}
  - {node: B, incarnation: 1, phase: follower, role: "__cluster_metadata-N/quorum-state.tmp", call: rename, occurrence: 4, kind: process-kill}
