# B replaces its own epoch with records of an earlier one, and is killed before it saves that.
# Expected: and reports its end as
version: 1
target: kafka
cluster: {voters: 5}
traffic: {value_bytes: 2000}
library: {controller.quorum.fetch.max.bytes: 1024}
steps:
  - elect: A
  - write: 1
  - burst: {count: 4, nodes: A}
  - elect: B
  - isolate: B
  - stall_disk: {nodes: B, duration: 10s, executor: 1}
  - elect: A
  - write: 1
  - heal: B
addressed_faults:
  - {node: B, incarnation: 1, phase: follower, role: "__cluster_metadata-N/leader-epoch-checkpoint.tmp", call: create, occurrence: 2, kind: process-kill}
