# A read on the isolated leader commits its unreplicated writes, which the next leader lacks.
# Expected: without the write that was acknowledged
version: 1
target: jgroups-raft
steps:
  - elect: A
  - write: 4
  - isolate: A
  - burst: {count: 2, nodes: A}
  - wait: 20ms
  - burst: {count: 1, nodes: A, reads: true}
  - elect: [B, C]
  - write: 4
