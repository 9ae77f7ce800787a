# A is killed while it removes an uncommitted suffix of several segments, oldest first.
# Expected: recovered a log that holds index
version: 1
target: kafka
library: {metadata.log.segment.ms: 50}
steps:
  - elect: A
  - write: 1
  - isolate: A
  - burst: {count: 1, nodes: A}
  - wait: 100ms
  - burst: {count: 1, nodes: A}
  - wait: 100ms
  - burst: {count: 1, nodes: A}
  - wait: 100ms
  - burst: {count: 1, nodes: A}
  - elect: B
  - heal: A
addressed_faults:
  - {node: A, incarnation: 1, phase: follower, role: "__cluster_metadata-N/N.log", call: rename, occurrence: 2, kind: process-kill}
