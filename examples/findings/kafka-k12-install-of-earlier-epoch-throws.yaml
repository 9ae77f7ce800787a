# A leader is cut off before it replicates its epoch, and then downloads a snapshot of the epoch
# before.
# Expected: Full log truncation expected
version: 1
target: kafka
seed: 2
cluster: {voters: 5, spares: 2}
snapshot: {interval: 7}
steps:
  - write: 1
  - burst: {count: 4, nodes: leader}
  - elect: all
  - isolate: leader
  - write: 1
