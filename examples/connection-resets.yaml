# Ratis reconnects after resets and after the leader is killed.
version: 1
runs: 1
scenario_seed: 1
steps:
  - elect: A
  - write: {count: 20, wait: false}
  - reset_connections: {nodes: A, after_bytes: 1KB}
  - write: 10
  - reset_connections: all
  - write: 10
  - crash: {nodes: leader, kind: process-kill}
  - write: 10
