# A's uncommitted suffix has a segment beyond the snapshot that it installs. A is killed when
# only that segment remains.
# Expected: Inconsistent snapshot state
version: 1
target: kafka
library: {metadata.log.segment.ms: 200}
steps:
  - elect: A
  - write: 1
  - isolate: A
  - burst: {count: 10, nodes: A}
  - wait: 250ms
  - burst: {count: 1, nodes: A}
  - elect: B
  - write: 1
  - snapshot: [B, C]
  - heal: A
addressed_faults:
  - {node: A, incarnation: 1, phase: install, role: "__cluster_metadata-N/N.log", call: create, occurrence: 1, kind: process-kill}
