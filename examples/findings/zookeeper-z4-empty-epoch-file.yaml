# B saves a snapshot of a later epoch, and is killed while its file for the leader's epoch is empty.
# Expected: Found null in
version: 1
target: zookeeper
steps:
  - write: 1
  - catch_up: all
  - isolate: B
  - crash: {nodes: [A, C], kind: process-kill}
  - restart: [A, C]
  - write: 10
  - heal: B
addressed_faults:
  - {node: B, incarnation: 1, phase: install, role: data/version-2/currentEpoch.tmp, call: write, occurrence: 1, kind: process-kill}
