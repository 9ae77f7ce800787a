# B appends a joint configuration that reaches only D, restarts, and is elected again. Its first entry leaves
# that configuration, so B and D commit writes without a majority of A,B,C. A and C then elect a leader that lacks them.
# Expected: where a command is saved
version: 1
target: ratis
cluster: {voters: 3, spares: 1}
steps:
  - elect: B
  - write: 2
  - catch_up: all
  - block: {from: all, to: [A, C]}
  - change_voters: {to: [A, B, D], until: requested}
  - burst: {count: 2, nodes: B}
  - wait: 50ms
  - crash: {nodes: B, kind: process-kill}
  - heal: all
  - block: {from: D, to: [A, C]}
  - elect: B
  - isolate: [A, C]
  - write: 2
  - elect: [A, C]
  - wait: 500ms
