version: 1
simulation_version: 6
target: ratis
scenario_seed: 209908969421827
cluster: {voters: 5, spares: 3, upgrade_from: 0, groups: 1}
snapshot: {bytes: 20MB, chunk_bytes: 20000001, interval: 0}
traffic: {clients: 1, client_processes: false, read_percent: 50, delete_percent: 10, compare_and_set_percent: 20, keys: 1000, hot_key_percent: 80, value_bytes: 16, boundary_percent: 0, degenerate_percent: 0, workload: default}
disk: {model: linux, atomic_write_bytes: 512, latency: 2ms, stall_percent: 0, stall: 400ms, foreign_files: false, short_reads: false}
network: {delay: 200us, bandwidth: 0, loss_percent: 2, duplicate_percent: 3, reorder_percent: 15, encoded: false, replay_percent: 50, new_address_percent: 0, backoff: false}
clock: {skew_percent: 5, offset: 10m, election_timeout: 200ms, heartbeat_interval: 50ms, origin_millis: 1800000000000}
threads: {preemption: pct, kept_switches: all, loop_budget: 2000000000}
jvm: {assertions: false, salted_recovery: false}
library:
  apply_asynchronously: false
  attach_state_machine_data: false
  configuration_change_mode: ADD
  download_snapshots: false
  grpc_server_heartbeat_channel: true
  grpc_server_leader_outstanding_appends_max: 2
  leaderelection_pre-vote: false
  log_append-entries_compose_enabled: false
  log_appender_buffer_byte-limit: 32768
  log_appender_buffer_element-limit: 0
  log_async-flush_enabled: false
  log_force_sync_num: 2
  log_log-metadata_enabled: true
  log_preallocated_size: 4096
  log_purge_gap: 1
  log_purge_preservation_log_num: 0
  log_purge_upto_snapshot_index: false
  log_queue_byte-limit: 67108864
  log_queue_element-limit: 4096
  log_segment_cache_num_max: 1
  log_segment_cache_size_max: 209715200
  log_segment_size_max: 256
  log_statemachine_data_caching_enabled: true
  log_statemachine_data_sync: false
  read_read-index_type: COMMIT_INDEX
  report_snapshot_digest: false
  restart_from_disk_alone: false
  snapshot_retention_file_num: 3
  snapshot_store: directory
  snapshot_trigger-when-stop_enabled: false
  staging_catchup_gap: 10
  start_spares_as_listeners: false
  stream_snapshot_digest: true
  threadpool_client_size: 0
  threadpool_server_size: 0
  transfer_by_priority: false
  use_grpc: true
  write_element-limit: 4096
scripted_steps: 0
masks: [sync-files-5ab5fdd261a82eb0]
steps:
  - elect: all
  - write: 1
  - write: 1
  - catch_up: all
  - write: 1
  - catch_up: all
  - change_voters: {to: [A, B, C, D, E, G], until: requested}
  - wait_for: {event: configuration, nodes: A, timeout: 805ms}
  - isolate: [A, F]
  - elect: [B, C, D, E, G]
  - burst: {count: 1, nodes: leader}
  - write: 1
  - change_voters: [A, B, C, E, F, G]
  - change_voters: {to: [A, B, C, D, E, G], until: first-appended}
  - snapshot: {nodes: leader, wait: false}
  - wait_for: {event: snapshot-end, nodes: leader, timeout: 200ms}
  - transfer: A
  - heal: all
  - wait_for: {event: install-end, nodes: A, timeout: 300ms}
  - wait_for: {event: storage-call, nodes: A, count: 5, timeout: 12ms}
  - heal: all
  - write: 1
  - catch_up: A
  - settle
  - settle_successor: A
  - transfer: A
  - wait_for: {event: leadership-start, nodes: A, timeout: 17600us}
  - elect: A
  - settle
  - change_voters: [A, B, C, D, E, G]
  - crash: {nodes: all, downtime: 75ms, at_call: 121, optional: true}
  - write: 1
  - catch_up: all
  - transfer: A
  - wait_for: {event: leadership-start, nodes: A, timeout: 17600us}
  - elect: A
  - write: 1
  - catch_up: all
  - isolate: A
  - burst: {count: 2, nodes: A}
  - burst: {count: 8, nodes: A}
  - burst: {count: 38, nodes: A}
  - snapshot: {nodes: A, wait: false}
  - wait: 22556us
  - elect: [B, C, D, E, G]
  - write: 1
  - burst: {count: 1, reads: true}
  - snapshot: {nodes: all, wait: false}
  - redeliver: {nodes: A, count: 9}
  - transfer: G
  - heal: all
  - wait_for: {event: truncation, nodes: A, timeout: 300ms}
  - stall_disk: {nodes: A, duration: 69060us, executor: 62}
  - snapshot: {nodes: A, wait: false}
  - elect: all
  - block: [B, E]
  - settle_majority: [B, E]
  - heal: all
  - write: 2
  - catch_up: A
  - settle
  - transfer: A
  - wait_for: {event: leadership-start, nodes: A, timeout: 17600us}
  - elect: A
  - settle
  - crash: {nodes: all, loss: "random:45", downtime: 426ms, at_call: 128, optional: true}
  - crash: {nodes: all, kind: process-kill, downtime: 46ms, at_call: 1, phase: recovery, optional: true}
  - write: 1
  - catch_up: all
  - transfer: A
  - wait_for: {event: leadership-start, nodes: A, timeout: 17600us}
  - elect: A
  - write: 1
  - catch_up: all
  - isolate: [A, F]
  - burst: {count: 2, nodes: A}
  - elect: [B, C, D, E, G]
  - burst: {count: 1, reads: true}
  - crash: {nodes: A, optional: true}
  - elect: all
  - heal: all
  - wait_for: {event: truncation, nodes: A, timeout: 300ms}
  - heal: all
  - write: 1
  - catch_up: A
  - settle
  - deliver_late: A
  - fill: true
  - settle
addressed_faults:
  - {node: G, incarnation: 1, phase: follower, role: "#6408", call: truncate, occurrence: 2, kind: slow-call, downtime: 800ms, peers: leader}
  - {node: D, incarnation: 1, phase: follower, role: "#d1c2", call: sync, occurrence: 8, kind: slow-call, downtime: 800ms, peers: leader}
  - {node: E, incarnation: 1, phase: follower, role: "#d1c2", call: create, occurrence: 8, kind: slow-call, downtime: 800ms, peers: leader}
  - {node: A, incarnation: 1, phase: follower, role: "#6408", call: data-sync, occurrence: 1, kind: slow-call, downtime: 1s, peers: leader}
  - {node: G, incarnation: 1, phase: leader, role: "#6408", call: write, occurrence: 7, kind: slow-call, downtime: 1s, peers: leader}
  - {node: D, incarnation: 1, phase: follower, role: "#72af", call: write, occurrence: 9, kind: slow-call, downtime: 1200ms, peers: leader}
  - {node: C, incarnation: 1, phase: follower, role: "#d1c2", call: write, occurrence: 13, kind: slow-call, downtime: 1s, peers: leader}
  - {node: G, incarnation: 1, phase: follower, role: "#d1c2", call: rename, occurrence: 17, kind: slow-call, downtime: 800ms, peers: leader}
  - {node: G, incarnation: 1, phase: follower, role: "#6408", call: rename, occurrence: 6, kind: slow-call, downtime: 600ms, peers: leader}
  - {node: E, incarnation: 1, phase: follower, role: "#72af", call: sync, occurrence: 9, kind: slow-call, downtime: 600ms}
  - {node: A, incarnation: 1, phase: follower, role: "#72af", call: rename, occurrence: 3, kind: slow-call, downtime: 1200ms}
  - {node: A, incarnation: 1, phase: follower, role: "#72af", call: create, occurrence: 4, kind: slow-call, downtime: 600ms}
  - {node: B, incarnation: 1, phase: follower, role: "#663b", call: delete, occurrence: 11, kind: slow-call, downtime: 1200ms, peers: leader}
  - {node: E, incarnation: 1, phase: follower, role: "#6408", call: create, occurrence: 14, kind: slow-call, downtime: 1s}
