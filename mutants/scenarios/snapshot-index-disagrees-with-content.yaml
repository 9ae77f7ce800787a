# The leader starts a snapshot while its apply executor is stalled.
version: 1
runs: 8
steps:
  - elect: A
  - write: 2
  - stall_disk: {nodes: A, executor: 3, duration: 100ms}
  - burst: {count: 2, nodes: A}
  - wait: 20ms
  - snapshot: A
  - wait: 200ms
