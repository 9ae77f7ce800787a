# A stops with an uncommitted suffix, and crashes while a new leader replaces it.
version: 1
sweep: {nodes: A, phase: follower}
steps:
  - elect: A
  - write: 2
  - isolate: A
  - burst: {count: 8, nodes: A}
  - wait: 50ms
  - stop: A
  - elect: B
  - write: 1
  - heal: A
  - catch_up: A
