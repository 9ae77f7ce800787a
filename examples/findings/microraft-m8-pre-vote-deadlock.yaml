# B and C have the higher term, A and D the longer log. After a restart each pair rejects the other.
# Expected: the cluster saved no write
version: 1
target: microraft
cluster: {voters: 4, spares: 0}
steps:
  - elect: A
  - write: 2
  - catch_up: all
  - block: {from: [B, C], to: [A, D]}
  - transfer: B
  - wait: 1s
  - write: 2
  - crash: {nodes: all, kind: process-kill}
