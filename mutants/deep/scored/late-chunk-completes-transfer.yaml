# A transfer is interrupted before its last chunk. The leader starts to send a newer snapshot, and
# the delayed chunk arrives when that transfer is at the same offset.
version: 1
runs: 16
snapshot: {bytes: 1500}
network: {delay: 15ms}
library: {retained_entries: 0, segment_bytes: 128}
steps:
  - elect: A
  - write: 2
  - isolate: B
  - write: 12
  - wait: 100ms
  - snapshot: [A, C]
  - heal: B
  - wait_for: {event: chunk, nodes: B}
  - block: {from: A, to: B}
  - write: 12
  - wait: 600ms
  - snapshot: A
  - heal: B
  - wait_for: {event: chunk, nodes: B}
  - block: {from: B, to: A}
  - wait: 50ms
  - deliver_late: B
  - wait: 100ms
