# The leader's log is stalled and only one follower can reply, so no entry has two durable copies.
version: 1
runs: 8
steps:
  - elect: A
  - write: 1
  - isolate: C
  - stall_disk: {nodes: A, executor: 1, duration: 100ms}
  - write: 1
