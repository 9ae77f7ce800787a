# B votes in a new term, appends entries of an older one, and is killed.
# Expected: recovered term 1
version: 1
target: jgroups-raft
seed: 3
steps:
  - write: 3
  - isolate: B
  - write: 3
  - crash: {nodes: leader, kind: process-kill, downtime: 10s}
  - heal: B
  - wait: 5s
  - crash: {nodes: B, kind: process-kill}
