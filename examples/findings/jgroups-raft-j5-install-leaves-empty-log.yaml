# B installs a snapshot, and a kill then loses the log that follows it.
# Expected: recovered a history through index 0
version: 1
target: jgroups-raft
steps:
  - write: 3
  - isolate: B
  - write: 20
  - snapshot: [A, C]
  - heal: B
  - catch_up: B
  - wait: 500ms
  - crash: {nodes: B, kind: process-kill}
