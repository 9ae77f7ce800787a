# The voters have changed, and a node loses its disk. The leader's request for the first entry is
# delayed until the node has installed a snapshot.
version: 1
runs: 32
network: {delay: 15ms}
library: {retained_entries: 0, segment_bytes: 128}
steps:
  - elect: A
  - write: 1
  - wait: 200ms
  - change_voters: [A, B, C, D]
  - lose_disk: B
  - wait_for: {event: recovery-end, nodes: B, optional: true, timeout: 20ms}
  - wait: 90ms
  - block: {from: A, to: B}
  - write: 2
  - snapshot: A
  - heal: B
  - catch_up: B
  - deliver_late: B
  - write: 1
