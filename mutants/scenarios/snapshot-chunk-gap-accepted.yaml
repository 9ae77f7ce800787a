# B crashes at each storage call of a transfer of several chunks, and the leader resends its
# current chunk.
version: 1
sweep: {nodes: B, phase: install}
snapshot: {bytes: 4KB, chunk_bytes: 1KiB}
steps:
  - elect: A
  - write: 4
  - isolate: B
  - write: 4
  - snapshot: A
  - heal: B
  - catch_up: B
