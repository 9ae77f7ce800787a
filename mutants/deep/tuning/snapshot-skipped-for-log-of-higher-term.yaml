# A deposed leader holds uncommitted entries of a higher term than the committed ones at those
# indexes. It receives a snapshot that ends among the latter.
version: 1
runs: 4
cluster: {voters: 5}
library: {retained_entries: 0, max_batch_entries: 1, pipeline_depth: 1}
network: {delay: 15ms}
steps:
  - elect: A
  - write: 1
  - wait: 200ms
  - isolate: A
  - burst: {count: 4, nodes: A}
  - block: {from: [C, D, E], to: [C, D, E]}
  - wait_for: {event: vote, nodes: [C, D, E], count: 3}
  - block: {from: B, to: [C, D, E]}
  - wait_for: {event: leadership-start, nodes: B}
  - isolate: B
  - burst: {count: 8, nodes: B}
  - isolate: C
  - heal: [A, D, E]
  - elect: A
  - write: 1
  - heal: C
  - wait_for: {event: append, nodes: C, count: 2}
  - isolate: C
  - snapshot: C
  - heal: C
  - catch_up: C
  - elect: C
  - write: 1
  - heal: B
  - catch_up: B
