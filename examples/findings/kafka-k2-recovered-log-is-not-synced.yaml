# B is killed between a write and its sync, acknowledges the record after its restart, and then
# loses power.
# Expected: but it had acknowledged
version: 1
target: kafka
steps:
  - elect: A
  - write: 4
addressed_faults:
  - {node: B, incarnation: 1, phase: follower, role: "__cluster_metadata-N/N.log", call: sync, occurrence: 3, kind: process-kill}
  - {node: B, incarnation: 2, phase: follower, role: "__cluster_metadata-N/N.log", call: sync, occurrence: 1, kind: power-loss}
