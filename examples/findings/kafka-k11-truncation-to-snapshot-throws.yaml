# A restarts with a snapshot and an uncommitted suffix, which the next leader removes.
# Expected: KafkaRaftLog.lastFetchedEpoch
version: 1
target: kafka
steps:
  - elect: A
  - write: 2
  - catch_up: all
  - snapshot: A
  - isolate: A
  - burst: {count: 1, nodes: A}
  - elect: B
  - crash: {nodes: A, kind: process-kill}
  - heal: A
