# A node's state machine stalls. During the stall the node becomes leader, queues a read, is
# deposed, and installs a snapshot.
version: 1
runs: 4
library: {retained_entries: 0, segment_bytes: 128}
steps:
  - elect: A
  - write: 1
  - wait: 200ms
  - stall_disk: {nodes: B, executor: 3, duration: 5s}
  - write: 2
  - elect: B
  - wait: 50ms
  - burst: {count: 4, nodes: B, reads: true}
  - wait: 50ms
  - isolate: B
  - elect: A
  - write: 2
  - snapshot: [A, C]
  - heal: B
  - catch_up: B
