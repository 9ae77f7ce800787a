version: 1
finding:
  build: 55d349457c96e5c9
  id: durable-entry-lost-bcbae5
  message: "B recovered a history through index 0 (term 0), but it had acknowledged index 2 (term 1)"
  rule: durable-entry-lost
  seed: s1yo7_AtWHAQCvzIGznttYAAEBAQGE7wMBAgABAKCcAQCAMD8FAAogLDCE9A
  trace_digest: 8396468e29d1f2ed
target: raft
scenario_seed: 390162989213231
cluster: {voters: 3, spares: 1}
traffic: {clients: 1, read_percent: 0, delete_percent: 0, compare_and_set_percent: 0, keys: 4, hot_key_percent: 0, value_bytes: 8}
snapshot: {bytes: 2KB, chunk_bytes: 1KiB, interval: 0}
disk: {model: portable, latency: 1ms, stall_percent: 0, stall: 100ms}
network: {delay: 1ms, loss_percent: 0, duplicate_percent: 0, reorder_percent: 0}
clock: {skew_percent: 0, offset: 10m, election_timeout: 200ms, heartbeat_interval: 50ms}
library:
  catch_up_election_timeouts: 20
  max_batch_entries: 16
  pipeline_depth: 4
  pre_vote: true
  retained_entries: 0
  segment_bytes: 4096
steps:
  - elect: A
  - write: 1
  - isolate: B
  - write: 1
  - snapshot: A
  - settle
addressed_faults:
  - {node: B, incarnation: 1, phase: install, role: log, call: open, occurrence: 2, kind: process-kill}
