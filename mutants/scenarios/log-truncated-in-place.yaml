# The deposed leader A holds uncommitted batches that extend beyond the 4 KiB block of the cut, and
# crashes at each storage call of its truncation.
version: 1
sweep: {nodes: A, phase: follower}
library: {segment_bytes: 65536}
traffic: {value_bytes: 2500}
steps:
  - elect: A
  - write: 1
  - isolate: A
  - burst: {count: 3, nodes: A}
  - wait: 20ms
  - burst: {count: 3, nodes: A}
  - wait: 20ms
  - burst: {count: 3, nodes: A}
  - wait: 20ms
  - burst: {count: 3, nodes: A}
  - elect: B
  - write: 1
  - heal: A
  - catch_up: A
