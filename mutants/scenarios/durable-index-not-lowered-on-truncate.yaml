# Only C receives A's last entry, and its write is stalled while a new leader replaces that entry.
# C then crashes at each storage call.
version: 1
sweep: {nodes: C, phase: follower}
cluster: {voters: 5}
steps:
  - elect: A
  - write: 1
  - wait: 100ms
  - block: {from: A, to: [B, D, E]}
  - block: {from: C, to: all}
  - stall_disk: {nodes: C, executor: 1, duration: 1500ms}
  - burst: {count: 1, nodes: A}
  - wait: 20ms
  - isolate: A
  - wait: 1600ms
