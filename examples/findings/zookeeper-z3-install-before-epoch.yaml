# B saves a snapshot of a later epoch, and is killed before it stores the leader's epoch.
# Expected: is older than the last zxid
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
  - {node: B, incarnation: 1, phase: install, role: data/version-2/currentEpoch.tmp, call: create, occurrence: 1, kind: process-kill}
