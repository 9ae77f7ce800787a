version: 1
target: raft
simulation_version: 5
scenario_seed: 610027495110197
cluster: {voters: 1, spares: 2, upgrade_from: 0}
traffic: {clients: 1, read_percent: 0, delete_percent: 0, compare_and_set_percent: 0, keys: 4, hot_key_percent: 80, value_bytes: 8, boundary_percent: 80, degenerate_percent: 0}
snapshot: {bytes: 2KB, chunk_bytes: 64KiB, interval: 0}
disk: {model: linux, latency: 1ms, stall_percent: 0, stall: 100ms, foreign_files: false, short_reads: false}
network: {delay: 8ms, bandwidth: 0, loss_percent: 2, duplicate_percent: 0, reorder_percent: 0, encoded: false, replay_percent: 50}
clock: {skew_percent: 25, offset: 10m, election_timeout: 200ms, heartbeat_interval: 50ms, origin_millis: 1000000000}
threads: {preemption: none, kept_switches: all}
library:
  catch_up_election_timeouts: 20
  max_batch_entries: 16
  pipeline_depth: 4
  pre_vote: false
  retained_entries: 0
  segment_bytes: 4096
scripted_steps: 0
steps:
  - change_voters: [A, B]
  - change_voters: [B, C]
  - write: 4
  - elect: C
  - copy_disk: B
  - write: 1
  - wait: 24600us
  - write: 1
  - change_voters: {to: B, until: first-committed}
  - write: 1
  - change_voters: [A, B]
  - roll_back_disk: B
  - stop: {nodes: A, downtime: 7ms}
  - settle
