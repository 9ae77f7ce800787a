# retained-voter.yaml in four groups at once: each changes its voters from A,B,C to A,B,D while B is
# cut off. B then installs four snapshots on one disk. The sweep crashes B before every storage call
# of those installs, with every class of lost writes, and every group's recovery is judged.
version: 1
sweep: {nodes: B, phase: install}
runs: 1000000

cluster: {voters: 3, spares: 1, groups: 4}
snapshot: {bytes: 12KB, chunk_bytes: 4KiB}
disk: {model: portable}

steps:
  - select_groups: all
  - elect: A
  - write: 4
  - snapshot: B
  - write: 4
  - isolate: B
  - wait: 1s # A transport with retransmission now gives up on B.
  - write: 20
  - change_voters: [A, B, D]
  - write: 4
  - snapshot: [A, D]
  - heal: B
  - catch_up: B
  - write: 2
