# A second leader overwrites several uncommitted entries on one follower only, with fewer entries.
# The first leader is elected again, and resends them.
version: 1
runs: 4
cluster: {voters: 5}
network: {delay: 15ms}
library: {max_batch_entries: 1, pipeline_depth: 1}
steps:
  - elect: A
  - write: 1
  - wait: 200ms
  - block: {from: A, to: [B, D, E]}
  - burst: {count: 3, nodes: A}
  - wait: 100ms
  - wait: 50ms
  - isolate: A
  - block: {from: C, to: [D, E]}
  - block: {from: [D, E], to: C}
  - block: {from: [D, E], to: [D, E]}
  - wait_for: {event: vote, nodes: [D, E], count: 2}
  - block: {from: B, to: [D, E]}
  - wait_for: {event: leadership-start, nodes: B}
  - wait_for: {event: truncation, nodes: C}
  - wait: 20ms
  - isolate: B
  - isolate: C
  - heal: [A, D, E]
  - elect: A
  - write: 1
  - heal: C
  - catch_up: C
