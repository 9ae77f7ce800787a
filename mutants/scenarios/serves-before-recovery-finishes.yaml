# B restarts on a slow disk while the leader keeps sending.
version: 1
runs: 8
disk: {latency: 10ms}
clock: {heartbeat_interval: 5ms}
steps:
  - elect: A
  - write: 4
  - crash: B
  - write: 4
