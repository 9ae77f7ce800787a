# A transfer to C takes longer than the interval between two snapshots of the leader.
# Expected: while writes continued
version: 1
target: microraft
snapshot: {bytes: 100KB, chunk_bytes: 1KiB}
network: {bandwidth: 40KB}
steps:
  - elect: A
  - write: 1
  - isolate: C
  - write: 10
  - snapshot: A
  - settle_under_load
