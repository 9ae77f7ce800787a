# C has an uncommitted write, wins an election, and takes a snapshot before its followers connect. It later truncates that write.
# Expected: without a command that was applied before
version: 1
target: zookeeper
library: {commit_log_count: 500, local_sessions: true}
steps:
  - elect: C
  - write: 2
  - catch_up: all
  - isolate: C
  - burst: {count: 1, nodes: C}
  - wait: 10ms
  - crash: {nodes: all, kind: process-kill, downtime: 10ms}
  - heal: C
  - wait: 2s
  - write: 1
addressed_faults:
  - {node: C, incarnation: 2, phase: follower, role: data/version-2/acceptedEpoch.tmp, call: create, occurrence: 1, kind: process-kill, downtime: 500ms}
