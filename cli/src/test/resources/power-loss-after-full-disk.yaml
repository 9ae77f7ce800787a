version: 1
target: raft
simulation_version: 5
scenario_seed: 724478451597054
cluster: {voters: 3, spares: 2, upgrade_from: 0}
traffic: {clients: 3, read_percent: 10, delete_percent: 10, compare_and_set_percent: 20, keys: 4, hot_key_percent: 0, value_bytes: 2500, boundary_percent: 0, degenerate_percent: 0}
snapshot: {bytes: 20KB, chunk_bytes: 4KiB, interval: 25}
disk: {model: linux, latency: 10ms, stall_percent: 0, stall: 400ms, foreign_files: false, short_reads: true}
network: {delay: 1ms, bandwidth: 0, loss_percent: 0, duplicate_percent: 0, reorder_percent: 15, encoded: false, replay_percent: 0}
clock: {skew_percent: 5, offset: 10m, election_timeout: 200ms, heartbeat_interval: 50ms, origin_millis: 1000000000}
threads: {preemption: none, kept_switches: all}
library:
  catch_up_election_timeouts: 3
  max_batch_entries: 16
  pipeline_depth: 32
  pre_vote: true
  retained_entries: 0
  segment_bytes: 4096
scripted_steps: 0
steps:
  - elect: all
  - write: 1
  - reconfigure: {nodes: A, setting: max_batch_entries, value: 256}
  - reconfigure: {nodes: A, setting: pre_vote, value: true}
  - reconfigure: {nodes: A, setting: retained_entries, value: 4}
  - reconfigure: {nodes: A, setting: segment_bytes, value: 128}
  - reconfigure: {nodes: A, setting: snapshot.chunk_bytes, value: 1KiB}
  - reconfigure: {nodes: A, setting: snapshot.interval, value: 7}
  - catch_up: all
  - transfer: A
  - wait_for: {event: leadership-start, nodes: A, timeout: 88ms}
  - elect: A
  - snapshot: {nodes: all, wait: false}
  - catch_up: all
  - isolate: A
  - stall_disk: {nodes: A, duration: 544ms}
  - burst: {count: 41, nodes: A}
  - wait: 76332us
  - crash: {nodes: A, loss: "random:25"}
  - heal: A
  - change_voters: {to: [A, C, E], until: requested}
  - elect: [B, C]
  - burst: {count: 7, nodes: leader}
  - write: 1
  - heal: all
  - wait_for: {event: truncation, nodes: A, timeout: 955ms}
  - snapshot: {nodes: A, wait: false}
  - deliver_late: A
  - burst: {count: 1, nodes: leader}
  - wait_for: {event: log-durable, nodes: A, timeout: 300ms}
  - stall_disk: {nodes: A, duration: 18405us}
  - jump_clock: {nodes: A, duration: 58ms}
  - snapshot: {nodes: A, wait: false}
  - snapshot: {nodes: all, wait: false}
  - redeliver: {nodes: A, count: 12}
  - burst: {count: 6, nodes: leader}
  - heal: all
  - write: 2
  - catch_up: A
  - snapshot: A
  - crash: {nodes: A, loss: "random:26"}
  - catch_up: A
  - deliver_late: A
  - deliver_late: all
  - elect: B
  - write: 1
  - catch_up: all
  - isolate: C
  - burst: {count: 3, nodes: B}
  - wait: 11ms
  - wait: 289216us
  - burst: {count: 3, nodes: B}
  - wait: 3ms
  - isolate: B
  - heal: C
  - burst: {count: 3, nodes: B}
  - deliver_late: C
  - wait: 88ms
  - write: 1
  - burst: {count: 3, nodes: B}
  - wait: 33ms
  - heal: all
  - elect: all
  - change_voters: [A, C, E]
  - change_learners: [B, D]
  - catch_up: [B, D]
  - elect: E
  - write: 2
  - catch_up: all
  - isolate: [B, D, E]
  - elect: [A, C]
  - write: 1
  - burst: {count: 1, nodes: E, reads: true}
  - wait: 50ms
  - heal: all
  - write: 2
  - change_learners: none
  - deliver_late: all
  - elect: A
  - write: 1
  - catch_up: all
  - isolate: C
  - burst: {count: 12, nodes: A}
  - wait: 11ms
  - wait: 309491us
  - burst: {count: 12, nodes: A}
  - wait: 3ms
  - isolate: A
  - heal: C
  - burst: {count: 12, nodes: A}
  - deliver_late: all
  - wait: 88ms
  - write: 1
  - burst: {count: 12, nodes: A}
  - wait: 33ms
  - heal: all
  - change_learners: D
  - isolate: D
  - change_voters: [B, D, E]
  - isolate: D
  - write: 9
  - snapshot: leader
  - heal: all
  - catch_up: D
  - settle_successor: D
  - heal: all
  - write: 3
  - change_learners: D
  - fail_state_machine: {nodes: D, at_call: 3, snapshots: true, optional: true}
  - copy_disk: D
  - write: 1
  - stall_disk: {nodes: D, duration: 814ms, executor: 16}
  - snapshot: {nodes: D, wait: false}
  - snapshot: {nodes: D, wait: false}
  - snapshot: {nodes: all, wait: false}
  - deliver_late: D
  - burst: {count: 36, nodes: leader}
  - burst: {count: 45, nodes: leader}
  - wait_for: {event: log-durable, nodes: D, timeout: 1114ms}
  - wait: 624us
  - snapshot: {nodes: D, wait: false}
  - wait_for: {event: snapshot-start, nodes: D, timeout: 300ms}
  - limit_disk: {nodes: D, free_bytes: 963, duration: 400ms}
  - snapshot: {nodes: D, wait: false}
  - wait_for: {event: storage-call, nodes: D, count: 2, timeout: 60ms}
  - stall_disk: {nodes: D, duration: 136893us, executor: 54}
  - snapshot: {nodes: D, wait: false}
  - snapshot: {nodes: all, wait: false}
  - redeliver: {nodes: all, count: 15}
  - crash: D
  - settle
addressed_faults:
  - {node: A, incarnation: 3, phase: leader, role: log, call: sync-directory, occurrence: 1, kind: enospc}
  - {node: C, incarnation: 1, phase: follower, role: "snapshot/N.snapshot", call: delete, occurrence: 1, kind: process-kill, downtime: 430ms, peers: C}
