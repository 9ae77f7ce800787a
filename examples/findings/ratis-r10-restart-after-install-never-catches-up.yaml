# B is killed after it published a snapshot, and before it deleted its old log.
# Expected: B stalled
version: 1
target: ratis
steps:
  - elect: A
  - write: 3
  - isolate: B
  - write: 60
  - snapshot: [A, C]
  - wait: 100ms
  - heal: B
addressed_faults:
  - {node: B, incarnation: 1, phase: install, role: ID/sm.tmpN-N_N, call: delete, occurrence: 1, kind: process-kill}
