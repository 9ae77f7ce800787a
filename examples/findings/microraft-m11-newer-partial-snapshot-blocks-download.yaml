# A late request makes the former leader B send C a chunk of a newer snapshot than the leader has.
# Expected: C stalled
version: 1
target: microraft
snapshot: {bytes: 300KB, chunk_bytes: 1KiB}
steps:
  - elect: A
  - write: 1
  - isolate: C
  - write: 10
  - snapshot: A
  - write: 1
  - catch_up: B
  - snapshot: B
  - transfer: B
  - wait: 100ms
  - heal: C
  - wait: 200ms
  - transfer: A
  - wait: 100ms
  - redeliver: {nodes: B, count: 20}
