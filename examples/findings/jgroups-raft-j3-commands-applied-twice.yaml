# B is killed after it wrote a snapshot and before it compacted its log.
# Expected: with a snapshot at index 0
version: 1
target: jgroups-raft
seed: 3
steps:
  - write: 5
  - catch_up: all
  - snapshot: {nodes: B, optional: true}
  - wait: 1s
addressed_faults:
  - {node: B, incarnation: 1, phase: follower, role: entries.raft.tmp, call: create, occurrence: 1, kind: process-kill}
