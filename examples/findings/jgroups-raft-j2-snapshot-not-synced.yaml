# A power loss empties the snapshot and the compacted log.
# Expected: PersistentState.readFrom
version: 1
target: jgroups-raft
steps:
  - write: 5
  - catch_up: all
  - snapshot: B
  - write: 1
  - catch_up: all
  - crash: {nodes: B, kind: power-loss, loss: all}
