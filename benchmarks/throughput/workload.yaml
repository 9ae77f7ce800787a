# The frozen workload of the throughput benchmark. Every setting and step is explicit, so that a
# change to the generator or its defaults does not move the figure. Roofline.java states its counts.
version: 1
runs: 2000
search: {guided_percent: 0}
require: {full_size: 100%}

cluster: {voters: 5, spares: 0}
snapshot: {bytes: 20MB, chunk_bytes: [256KiB, 1MiB], interval: 0}
traffic:
  clients: [2, 4, 8]
  read_percent: 10
  delete_percent: 10
  compare_and_set_percent: 20
  keys: 1000
  hot_key_percent: 80
  value_bytes: [16, 100, 1000]
disk: {model: [linux, portable], latency: [200us, 1ms, 3ms], stall_percent: 0}
network: {delay: [200us, 1ms], loss_percent: 0, duplicate_percent: 0, reorder_percent: 0}
clock: {skew_percent: 5, election_timeout: 200ms, heartbeat_interval: 50ms}
library:
  segment_bytes: [4096, 65536]
  retained_entries: [0, 4]
  max_batch_entries: 16
  pipeline_depth: 4
  pre_vote: true
  catch_up_election_timeouts: 20

steps:
  - elect: A
  - write: 20
  - snapshot: [B, C, D, E]
  - write: 200
  - isolate: B
  - write: 100
  - snapshot: A
  - heal: B
  - catch_up: B
  - crash: {nodes: C, at_call: 20, loss: "random:1"}
  - write: 300
  - fill
