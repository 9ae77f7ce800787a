# B installs a snapshot and acknowledges it. A power loss then empties the snapshot file.
# Expected: damaged snapshot bytes
version: 1
target: ratis
steps:
  - elect: A
  - write: 3
  - isolate: B
  - write: 60
  - snapshot: [A, C]
  - wait: 100ms
  - heal: B
  - catch_up: B
  - write: 3
  - catch_up: B
  - crash: {nodes: B, kind: power-loss, loss: all}
