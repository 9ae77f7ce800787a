version: 1
finding:
  build: 536db5e0a0e05a7c
  id: unsynced-write-47243c60ae
  message: "C recovered a log that holds index 8 where index 7 belongs"
  rule: incoherent-recovery
  seed: s4gYfGBLzUAgClwuiEzPy8AQABIQAAAgABA_HrAQABBQEAoJwBAAIBA4ONAwQBARQBoJwBAAsEBggJCw4QFBU2PgICCAY4WJABpQGoAbgBVR0
  signature: "unsynced-write of __cluster_metadata-N/N.timeindex in TimeIndex.maybeAppend"
  title: "Missing fsync after the write of __cluster_metadata-N/N.timeindex in TimeIndex.maybeAppend: the recovered log and snapshot are inconsistent"
  trace_digest: 3df809571de4444a
target: kafka
scenario_seed: 831113762840869
cluster: {voters: 3, spares: 2, upgrade_from: 0}
traffic: {clients: 1, read_percent: 0, delete_percent: 0, compare_and_set_percent: 0, keys: 4, hot_key_percent: 0, value_bytes: 8, boundary_percent: 0, degenerate_percent: 0}
snapshot: {bytes: 2KB, chunk_bytes: 4KiB, interval: 0}
disk: {model: linux, latency: 1ms, stall_percent: 0, stall: 100ms, foreign_files: false, short_reads: false}
network: {delay: 1ms, bandwidth: 0, loss_percent: 0, duplicate_percent: 0, reorder_percent: 15, encoded: false, replay_percent: 0}
clock: {skew_percent: 0, offset: 10m, election_timeout: 200ms, heartbeat_interval: 50ms, origin_millis: 1000000000}
threads: {preemption: none, kept_switches: all}
library:
  apply_in_listener: false
  controller.quorum.append.linger.ms: 0
  controller.quorum.fetch.max.bytes: 1048576
  controller.quorum.retry.backoff.ms: 20
  metadata.log.segment.ms: 200
  metadata.max.retention.bytes: 0
  report_disconnects: false
  static_quorum: false
  stop_at_request_error: true
steps:
  - deliver_late: all
  - write: 1
  - isolate: C
  - burst: {count: 1, nodes: leader}
  - write: 1
  - wait_for: {event: snapshot-end, nodes: leader, timeout: 200ms}
  - settle
addressed_faults:
  - {node: A, incarnation: 1, phase: follower, role: "__cluster_metadata-N/N.timeindex", call: create, occurrence: 1, kind: slow-call}
  - {node: C, incarnation: 1, phase: follower, role: "__cluster_metadata-N/N.log", call: truncate, occurrence: 1, kind: power-loss, loss: "random:1"}
end_of_finding: true
