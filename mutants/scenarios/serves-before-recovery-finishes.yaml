# B restarts on a slow disk while the leader keeps sending. Its large snapshot makes the
# recovery outlast several heartbeats.
version: 1
runs: 8
disk: {latency: 10ms}
clock: {heartbeat_interval: 5ms}
snapshot: {bytes: 4MB}
steps:
  - elect: A
  - write: 4
  - snapshot: B
  - write: 12
  - crash: B
  - write: 4
