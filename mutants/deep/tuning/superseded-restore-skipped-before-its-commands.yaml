# A node's state machine stalls. During the stall the node installs a snapshot, commits further
# entries, falls behind, and installs another.
version: 1
runs: 4
library: {retained_entries: 0, segment_bytes: 128}
steps:
  - elect: A
  - write: 2
  - isolate: B
  - write: 4
  - wait: 100ms
  - snapshot: [A, C]
  - stall_disk: {nodes: B, executor: 3, duration: 4s}
  - heal: B
  - wait: 300ms
  - write: 2
  - wait: 100ms
  - isolate: B
  - write: 2
  - wait: 600ms
  - snapshot: A
  - heal: B
  - catch_up: B
