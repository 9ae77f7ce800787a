# B acknowledges the first entry, and loses power before its sync.
# Expected: but it had acknowledged index 1
version: 1
target: ratis
seed: 2
library: {log_async-flush_enabled: true}
steps:
  - write: 3
addressed_faults:
  - {node: B, incarnation: 1, phase: follower, role: ID/current/log_inprogress_N, call: data-sync, occurrence: 2, kind: power-loss, loss: all}
