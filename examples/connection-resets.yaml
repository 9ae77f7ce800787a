# For a target with sockets, such as ratis-grpc: resets, an install, and a killed leader.
version: 1
runs: 1
scenario_seed: 1
steps:
  - elect: A
  - write: {count: 20, wait: false}
  - reset_connections: {nodes: A, after_bytes: 1KB}
  - write: 10
  - isolate: C
  - reset_connections: all
  - write: 40
  - snapshot: all
  - heal: C
  - catch_up: C
  - crash: {nodes: leader, kind: process-kill}
  - write: 10
