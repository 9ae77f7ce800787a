# A node is isolated in a joint configuration. The group changes its voters, and then enters another
# joint configuration with the same incoming voters. The node installs a snapshot of that one.
version: 1
runs: 8
cluster: {voters: 5}
library: {retained_entries: 0, segment_bytes: 128}
steps:
  - elect: A
  - write: 1
  - change_voters: {to: [A, B, C, D], until: requested}
  - wait_for: {event: configuration, nodes: C}
  - isolate: C
  - wait: 100ms
  - change_voters: [A, B, C, D, E, F]
  - write: 1
  - change_voters: {to: [A, B, C, D], until: first-committed}
  - snapshot: A
  - heal: C
  - catch_up: C
