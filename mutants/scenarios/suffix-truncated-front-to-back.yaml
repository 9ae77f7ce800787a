# The deposed leader A holds an uncommitted suffix of several segments, and crashes at each
# storage call of its truncation.
version: 1
sweep: {nodes: A, phase: follower}
library: {segment_bytes: 128}
steps:
  - elect: A
  - write: 1
  - isolate: A
  - burst: {count: 10, nodes: A}
  - elect: B
  - write: 1
  - heal: A
  - catch_up: A
