# B is killed after it moved its snapshot directory away, and before the new one took its name.
# Expected: where index 1 belongs
version: 1
target: ratis
steps:
  - elect: A
  - write: 60
  - snapshot: all
  - wait: 100ms
  - isolate: B
  - write: 60
  - snapshot: [A, C]
  - wait: 100ms
  - heal: B
addressed_faults:
  - {node: B, incarnation: 1, phase: install, role: ID/tmp/snapshot-ID, call: rename, occurrence: 1, kind: process-kill}
