# D restarts after it has learned the leader, but before it has learned any voter.
# Expected: Expected to be Follower
version: 1
target: kafka
steps:
  - elect: A
  - change_voters: [A, B, C, D]
addressed_faults:
  - {node: D, incarnation: 1, phase: follower, role: "__cluster_metadata-N/N.log", call: write, occurrence: 1, kind: process-kill}
