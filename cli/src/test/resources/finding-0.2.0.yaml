version: 1
finding:
  build: 894cb44ecd1b5c0e
  id: unsynced-write-8c6732d07a82
  message: "A stopped during recovery: io.crashpoint.raft.internal.storage.CorruptStorageException: /data/snapshot/0000000000000000001.snapshot: the file is too short for a footer at SnapshotFooter.readFooter(SnapshotFooter.java:45)"
  rule: cannot-restart
  seed: s23-jWAvbNAgDMn7PE7NOLAQACCQC3XAkAAAEAAQKq7QMAAgEBAKCcAQAPBgcKCw4PEhQVFhcYGTY4BgABAgMEBQQAMDhAoWw
  trace_digest: 764b8189600be9cb
target: raft
scenario_seed: 614209457803212
cluster: {voters: 1, spares: 2, upgrade_from: 0}
traffic: {clients: 1, read_percent: 0, delete_percent: 0, compare_and_set_percent: 0, keys: 4, hot_key_percent: 0, value_bytes: 8, boundary_percent: 0, degenerate_percent: 0}
snapshot: {bytes: 2KB, chunk_bytes: 1KiB, interval: 7}
disk: {model: linux, latency: 1ms, stall_percent: 0, stall: 100ms, foreign_files: false, short_reads: false}
network: {delay: 1ms, bandwidth: 0, loss_percent: 0, duplicate_percent: 0, reorder_percent: 0, encoded: false}
clock: {skew_percent: 0, offset: 10m, election_timeout: 200ms, heartbeat_interval: 50ms, origin_millis: 1000000000}
threads: {preemption: none, kept_switches: all}
library:
  catch_up_election_timeouts: 20
  max_batch_entries: 16
  pipeline_depth: 4
  pre_vote: true
  retained_entries: 0
  segment_bytes: 4096
steps:
  - elect: all
  - wait: 5124us
  - snapshot: {nodes: A, wait: false}
  - write: 6
  - settle
addressed_faults:
  - {node: A, incarnation: 1, phase: leader, role: "snapshot/N.snapshot.tmp", call: create, occurrence: 2, kind: power-loss}
