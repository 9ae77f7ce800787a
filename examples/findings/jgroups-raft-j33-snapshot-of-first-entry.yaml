# A restart takes a snapshot at index 1 for one at index 0, and applies the first command again.
# Expected: with a snapshot at index 0
version: 1
target: jgroups-raft
snapshot: {interval: 0}
traffic: {clients: 1, read_percent: 0}
steps:
  - elect: A
  - write: 1
  - snapshot: A
  - write: 2
  - crash: {nodes: A, kind: process-kill}
