# C votes for A, then crashes at each storage call of its vote for B.
version: 1
sweep: {nodes: C, phase: follower}
steps:
  - elect: A
  - write: 1
  - wait: 50ms
  - elect: B
