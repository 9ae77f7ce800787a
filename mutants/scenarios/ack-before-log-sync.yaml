# Follower B loses power at each storage call while it acknowledges entries.
version: 1
sweep: {nodes: B, phase: follower}
steps:
  - elect: A
  - write: 3
