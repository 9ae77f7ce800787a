# B restarts with damage to synced bytes. It may stop, but not run with a shorter log.
version: 1
runs: 40
disk: {model: corrupt}
traffic: {value_bytes: 200}
steps:
  - elect: A
  - write: 20
  - wait: 50ms
  - crash: {nodes: B, loss: "random:1"}
