# B loses power before the kernel has written its first, empty snapshot.
# Expected: No snapshot found, but there are log entries
version: 1
target: zookeeper
steps:
  - write: 3
  - catch_up: B
  - crash: {nodes: B, kind: power-loss, loss: all}
