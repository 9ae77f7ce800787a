# The voters change from A,B,C to A,B,D while B is cut off. B is killed during its download.
# Expected: recovered the voters A,B,D
version: 1
target: ratis
snapshot: {bytes: 12KB, chunk_bytes: 4KiB}
steps:
  - elect: A
  - write: 3
  - isolate: B
  - change_voters: [A, B, C, D]
  - change_voters: [A, B, D]
  - write: 60
  - snapshot: [A, D]
  - wait: 100ms
  - heal: B
addressed_faults:
  - {node: B, incarnation: 1, phase: install, role: ID/sm, call: rename, occurrence: 1, kind: process-kill}
