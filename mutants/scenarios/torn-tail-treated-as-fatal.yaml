# B loses power while it appends records that span several sectors.
version: 1
sweep: {nodes: B, phase: follower}
traffic: {value_bytes: 2000}
steps:
  - elect: A
  - write: 4
