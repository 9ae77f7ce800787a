version: 1
finding:
  build: 99a424be998d8457
  id: unsynced-write-a4b3795887
  message: "C recovered a history through index 6 (term 4), but it had acknowledged index 8 (term 4)"
  rule: durable-entry-lost
  seed: s3xqX1B5DvAwD7_7f1t5H1AQABBwIABQABArexAwABAgEAoJwBAAIBA5y6AggDAwAAoJwBAAMBA6eyAQIBAgAAoJwBAAACAPy2AgsBAgEAoJwBAAIBA_HrAQMCAQ0HoJwBAAAAGAAIEBggKDA4QEhQWGBocHiAAYgBkAGYAaABqAGwAbgB8PQ
  signature: "unsynced-write of __cluster_metadata-N/N.log in MemoryRecords.writeFullyTo"
  title: "Missing fsync after the write of __cluster_metadata-N/N.log in MemoryRecords.writeFullyTo: acknowledged entries are lost"
  trace_digest: f397332c2b2111f8
target: kafka
scenario_seed: 1078120521007099
cluster: {voters: 5, spares: 2, upgrade_from: 0}
traffic: {clients: 32, read_percent: 0, delete_percent: 10, compare_and_set_percent: 20, keys: 4, hot_key_percent: 80, value_bytes: 2500, boundary_percent: 0, degenerate_percent: 0}
snapshot: {bytes: 6KB, chunk_bytes: 64KiB, interval: 4}
disk: {model: linux, latency: 2ms, stall_percent: 0, stall: 30ms, foreign_files: false, short_reads: false}
network: {delay: 8ms, bandwidth: 0, loss_percent: 0, duplicate_percent: 0, reorder_percent: 0, encoded: false, replay_percent: 0}
clock: {skew_percent: 5, offset: 10m, election_timeout: 200ms, heartbeat_interval: 50ms, origin_millis: 2147183648}
threads: {preemption: random, kept_switches: all}
library:
  apply_in_listener: false
  controller.quorum.append.linger.ms: 0
  controller.quorum.fetch.max.bytes: 1024
  controller.quorum.retry.backoff.ms: 20
  metadata.log.segment.ms: 2000
  metadata.max.retention.bytes: 0
  report_disconnects: true
  static_quorum: false
  stop_at_request_error: false
steps:
  - elect: all
  - crash: {nodes: all, kind: process-kill, downtime: 26ms, peers: B, at_call: 194}
  - crash: {nodes: all, kind: process-kill, downtime: 4ms, at_call: 2, phase: recovery}
  - write: 1
  - heal: all
  - isolate: E
  - write: 28
  - elect: all
  - heal: C
  - catch_up: C
  - write: 2
  - elect: C
  - heal: all
  - write: 1
  - catch_up: all
  - heal: all
  - isolate: C
  - write: 19
  - snapshot: leader
  - heal: C
  - catch_up: C
  - crash: {nodes: C, kind: process-kill}
  - write: 1
  - catch_up: C
  - settle
addressed_faults:
  - {node: A, incarnation: 1, phase: leader, role: "#d8b7", call: create, occurrence: 1, kind: eio}
  - {node: C, incarnation: 1, phase: follower, role: "#9d1c", call: rename, occurrence: 3, kind: enospc, loss: none}
  - {node: D, incarnation: 1, phase: follower, role: "#5927", call: read, occurrence: 1, kind: eio, loss: none}
  - {node: A, incarnation: 2, phase: recovery, role: "#9b7c", call: list, occurrence: 1, kind: eio}
  - {node: C, incarnation: 1, phase: follower, role: "#75f1", call: write, occurrence: 2, kind: power-loss, loss: "torn-head:7"}
end_of_finding: true
