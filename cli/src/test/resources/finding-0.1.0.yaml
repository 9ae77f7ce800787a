version: 1
finding:
  build: 6fc8a74a0caf4d11
  id: cannot-restart-0032f0
  message: "B stopped during recovery: io.crashpoint.raft.internal.storage.CorruptStorageException: /snapshot/0000000000000000002.snapshot: the file is too short for a footer at SnapshotFooter.readFooter(SnapshotFooter.java:45)"
  rule: cannot-restart
  seed: s1ypGIAtWHAQCvzIGznttYAAEBAQG6pwMAAQEBAKCcAQCAsAE_BgAJECAsMLTz
  trace_digest: 07275faaefa3aec9
target: raft
scenario_seed: 390162989213231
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
steps:
  - elect: A
  - write: 2
  - snapshot: B
  - isolate: B
  - write: 1
  - snapshot: A
  - settle
addressed_faults:
  - {node: B, incarnation: 1, phase: install, role: "snapshot/N.snapshot.received.tmp", call: create, occurrence: 1, kind: power-loss}
