# D and E become voters before they hold any entry, and then refuse every pre-vote.
# Expected: the cluster saved no write
version: 1
scenario_seed: 1
target: sofajraft
cluster: {voters: 3, spares: 2, upgrade_from: 0}
traffic: {clients: 1, read_percent: 60, delete_percent: 0, compare_and_set_percent: 0, keys: 4, hot_key_percent: 0, value_bytes: 8, boundary_percent: 80}
snapshot: {bytes: 20KB, chunk_bytes: 1KiB, interval: 0}
disk: {model: linux, latency: 2ms, stall_percent: 0, stall: 100ms}
network: {delay: 1ms, bandwidth: 0, loss_percent: 0, duplicate_percent: 15, reorder_percent: 50}
clock: {skew_percent: 0, offset: 10m, election_timeout: 200ms, heartbeat_interval: 50ms}
threads: {preemption: none, kept_switches: all}
library:
  filter_before_copy_remote: false
  max_entries_size: 1024
  replicator_pipeline: true
steps:
  - elect: all
  - write: 1
  - write: {count: 6, wait: false}
  - snapshot: {nodes: all, wait: false}
  - write: 6
  - isolate: leader
  - burst: {count: 3, nodes: leader}
  - elect: all
  - heal: all
  - write: 5
  - change_voters: [A, C, E]
  - write: 6
  - change_voters: [A, D, E]
  - settle
