# A and B both forget a committed change to C,D,E. With --keep-going, they elect a leader of their own and acknowledge writes.
# Expected: recovered the voters A,B,C, but
version: 1
target: zookeeper
cluster: {voters: 3, spares: 2}
steps:
  - elect: C
  - write: 1
  - catch_up: all
  - change_voters: [C, D, E]
  - wait: 20ms
  - block: {from: [A, B], to: [C, D, E]}
  - block: {from: [C, D, E], to: [A, B]}
  - wait: 2s
  - burst: {count: 1, nodes: [A, B, C]}
  - wait: 1s
addressed_faults:
  - {node: A, incarnation: 1, phase: follower, role: conf/zoo.cfg.dynamic.N.tmp, call: create, occurrence: 2, kind: process-kill, downtime: 500ms}
  - {node: B, incarnation: 1, phase: follower, role: conf/zoo.cfg.dynamic.N.tmp, call: create, occurrence: 2, kind: process-kill, downtime: 500ms}
  - {node: A, incarnation: 2, phase: recovery, role: data/version-2, call: list, occurrence: 1, kind: process-kill}
  - {node: B, incarnation: 2, phase: recovery, role: data/version-2, call: list, occurrence: 1, kind: process-kill}
