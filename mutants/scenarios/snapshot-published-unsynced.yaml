# B takes a snapshot, compacts its log and loses power.
version: 1
runs: 8
library: {segment_bytes: 128}
steps:
  - elect: A
  - write: 8
  - snapshot: B
  - wait: 20ms
  - crash: B
