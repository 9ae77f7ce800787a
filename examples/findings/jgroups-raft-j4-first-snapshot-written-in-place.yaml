# B is killed after it created its first snapshot file, which is still empty.
# Expected: PersistentState.readFrom
version: 1
target: jgroups-raft
seed: 3
steps:
  - write: 5
  - catch_up: all
  - snapshot: {nodes: B, optional: true}
  - wait: 1s
addressed_faults:
  - {node: B, incarnation: 1, phase: follower, role: state_snapshot.raft, call: write, occurrence: 1, kind: process-kill}
