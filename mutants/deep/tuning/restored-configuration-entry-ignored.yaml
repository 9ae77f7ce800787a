# A second leader overwrites an uncommitted configuration entry on one follower only. The first
# leader is elected again, and resends that entry.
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
  - change_voters: {to: [A, C, D, E], until: first-appended}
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
