version: 1
target: raft
simulation_version: 6
scenario_seed: 2
cluster: {voters: 3, spares: 2, upgrade_from: 0}
traffic: {clients: 1, read_percent: 0, delete_percent: 0, compare_and_set_percent: 0, keys: 4, hot_key_percent: 0, value_bytes: 8, boundary_percent: 0, degenerate_percent: 0}
snapshot: {bytes: 2KB, chunk_bytes: 1KiB, interval: 0}
disk: {model: linux, latency: 1ms, stall_percent: 0, stall: 100ms, foreign_files: false, short_reads: false}
network: {delay: 1ms, bandwidth: 0, loss_percent: 0, duplicate_percent: 0, reorder_percent: 0, encoded: false, replay_percent: 0}
clock: {skew_percent: 0, offset: 10m, election_timeout: 200ms, heartbeat_interval: 50ms, origin_millis: 1000000000}
threads: {preemption: none, kept_switches: all}
library:
  catch_up_election_timeouts: 20
  max_batch_entries: 16
  pipeline_depth: 4
  pre_vote: true
  retained_entries: 0
  segment_bytes: 128
scripted_steps: 0
steps:
  - write: 6
  - change_voters: [D, E]
  - lose_disk: A
  - change_voters: A
  - change_voters: {to: [A, B, C], until: first-committed}
  - settle
addressed_faults:
  - {node: A, incarnation: 1, phase: leader, role: "log/N.log.tmp", call: rename, occurrence: 3, kind: slow-call, downtime: 600ms, peers: leader}
