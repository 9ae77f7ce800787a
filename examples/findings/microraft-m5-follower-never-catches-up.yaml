# The leader's second snapshot keeps entries that its first one already dropped.
# Expected: D stalled
version: 1
target: microraft
library: {default_snapshot_interval: 100}
steps:
  - elect: A
  - write: 20
  - catch_up: all
  - snapshot: A
  - isolate: D
  - change_voters: [A, B, C, D]
  - snapshot: A
  - heal: D
