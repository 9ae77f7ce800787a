# A group with a learner changes its voters. A node takes a snapshot of the joint configuration, and
# restarts with the final one uncommitted. A new leader overwrites that entry.
version: 1
runs: 4
cluster: {voters: 4}
network: {delay: 15ms}
library: {max_batch_entries: 1, pipeline_depth: 1}
steps:
  - elect: A
  - write: 1
  - wait: 200ms
  - change_learners: E
  - wait: 100ms
  - change_voters: {to: [A, B, C], until: requested}
  - wait_for: {event: configuration, nodes: [B, C], count: 2}
  - block: {from: A, to: all}
  - wait_for: {event: commit, nodes: A}
  - isolate: A
  - snapshot: A
  - crash: A
  - elect: B
  - write: 1
  - heal: A
  - catch_up: A
