version: 1
finding:
  build: e063a6c3576b2d5c
  id: wrong-recovered-voters-32e20f
  message: "B recovered the voters A,B,C, but its history through index 5 (term 1) gives joint A,B,C -> A,B,D"
  rule: wrong-recovered-voters
  seed: s2kuCxAbcbAaWm78eRugoAAQEBAY88AQEAAQCgnAEAAwsMDgYAAQIDBAUEGiAwQFp2
  trace_digest: fbaa51f7c60fa4b6
target: raft
scenario_seed: 45978044060453
cluster: {voters: 3, spares: 1}
traffic: {clients: 1, read_percent: 0, delete_percent: 0, compare_and_set_percent: 0, keys: 4, hot_key_percent: 0, value_bytes: 8}
snapshot: {bytes: 2KB, chunk_bytes: 1KiB, interval: 0}
disk: {model: linux, latency: 1ms, stall_percent: 0, stall: 100ms}
network: {delay: 1ms, loss_percent: 0, duplicate_percent: 0, reorder_percent: 0}
clock: {skew_percent: 0, offset: 10m, election_timeout: 200ms, heartbeat_interval: 50ms}
library:
  catch_up_election_timeouts: 20
  max_batch_entries: 16
  pipeline_depth: 4
  pre_vote: true
  retained_entries: 0
  segment_bytes: 4096
scripted_steps: 4
steps:
  - write: 1
  - isolate: B
  - change_voters: {to: [A, B, D], until: first-committed}
  - snapshot: A
  - settle
addressed_faults:
  - {node: B, incarnation: 1, phase: install, role: snapshot, call: open, occurrence: 1, kind: process-kill}
