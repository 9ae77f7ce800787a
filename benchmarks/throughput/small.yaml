# Frozen small schedules of about 4,000 events, without probes. Unlike those of default.yaml,
# they do not follow the search, so two versions can be compared on the same schedules.
version: 1
runs: 5000
search: {guided_percent: 0, probes: 0, chosen_faults: false}

cluster: {voters: 3, spares: 1}
snapshot: {bytes: [1KB, 20KB], chunk_bytes: 4KiB, interval: 16}
traffic:
  clients: [2, 4, 8]
  read_percent: 10
  delete_percent: 10
  compare_and_set_percent: 20
  keys: 20
  hot_key_percent: 80
  value_bytes: [16, 100, 1000]
disk: {model: [linux, portable], latency: [200us, 1ms, 3ms], stall_percent: 0}
network: {delay: [200us, 1ms], loss_percent: 0, duplicate_percent: 0, reorder_percent: 0}
clock: {skew_percent: 5, election_timeout: 200ms, heartbeat_interval: 50ms}
library:
  segment_bytes: [256, 4096]
  retained_entries: [0, 4]
  max_batch_entries: 16
  pipeline_depth: 4
  pre_vote: true
  catch_up_election_timeouts: 20

steps:
  - elect: A
  - write: 30
  - isolate: B
  - write: 30
  - snapshot: A
  - heal: B
  - catch_up: B
  - crash: {nodes: C, at_call: 20, loss: "random:1"}
  - write: 30
  - change_voters: {to: [A, B, D]}
  - crash: {nodes: A, at_call: 10, loss: all}
  - write: 30
