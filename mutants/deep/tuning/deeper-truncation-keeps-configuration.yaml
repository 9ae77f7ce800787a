# One leader truncates a node's log after an uncommitted configuration entry, and commits nothing.
# The next leader overwrites that entry too.
version: 1
runs: 4
cluster: {voters: 5}
network: {delay: 15ms}
steps:
  - elect: A
  - write: 1
  - wait: 200ms
  - block: {from: A, to: [C, D, E]}
  - change_voters: {to: [A, B, C, D], until: first-appended}
  - wait: 50ms
  - isolate: A
  - burst: {count: 1, nodes: A}
  - block: {from: [C, D, E], to: [C, D, E]}
  - wait_for: {event: vote, nodes: [C, D, E], count: 3}
  - block: {from: B, to: [C, D, E]}
  - wait_for: {event: leadership-start, nodes: B}
  - heal: A
  - block: {from: A, to: [C, D, E]}
  - block: {from: [C, D, E], to: A}
  - wait_for: {event: truncation, nodes: A}
  - wait: 20ms
  - isolate: B
  - isolate: A
  - heal: [C, D, E]
  - elect: C
  - write: 4
  - heal: A
  - catch_up: A
