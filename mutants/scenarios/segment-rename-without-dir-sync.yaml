# B starts new segments, acknowledges their entries and loses power.
version: 1
runs: 8
disk: {model: portable}
library: {segment_bytes: 128}
steps:
  - elect: A
  - write: 8
  - wait: 50ms
  - crash: B
