# B logs a voter change, and is killed before it activates it. Its next start deletes the proposal, and is killed too.
# Expected: B recovered the voters A,B,C, but
version: 1
target: zookeeper
cluster: {voters: 3, spares: 0}
steps:
  - write: 1
  - catch_up: all
  - change_voters: [B, C]
addressed_faults:
  - {node: B, incarnation: 1, phase: follower, role: conf/zoo.cfg.dynamic.N.tmp, call: create, occurrence: 2, kind: process-kill}
  - {node: B, incarnation: 2, phase: recovery, role: data/version-2, call: list, occurrence: 1, kind: process-kill}
