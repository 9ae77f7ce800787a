# A transfer to B takes five election timeouts, and the leader takes a snapshot in each.
version: 1
runs: 4
snapshot: {bytes: 40KB}
network: {bandwidth: 40KB}
steps:
  - elect: A
  - isolate: B
  - write: 10
  - snapshot: [A, C]
  - settle_under_load
