# B loses power while it syncs an entry that spans several pages.
# Expected: ChecksumException
version: 1
target: ratis
seed: 2
library: {log_segment_size_max: 1000000}
steps:
  - elect: A
  - write: 1
  - catch_up: all
  - wait: 500ms
  - crash: {nodes: B, kind: power-loss, loss: "zero-tail:20", at_call: 3}
  - write_sized: {bytes: 20000}
