# B is killed between a write and its sync, acknowledges the entry after its restart, and then
# loses power.
# Expected: but it had acknowledged
version: 1
target: ratis
steps:
  - elect: A
  - write: 1
  - catch_up: all
  - wait: 500ms
  - crash: {nodes: B, kind: process-kill, at_call: 2}
  - burst: {count: 1, nodes: A}
  - wait: 2s
addressed_faults:
  - {node: B, incarnation: 2, phase: follower, role: ID/current/log_inprogress_N, call: data-sync, occurrence: 1, kind: power-loss, loss: all}
