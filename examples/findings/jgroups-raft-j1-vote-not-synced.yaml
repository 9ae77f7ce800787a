# A power loss drops a granted vote.
# Expected: with no vote
version: 1
target: jgroups-raft
seed: 3
steps:
  - write: 1
  - catch_up: all
  - crash: {nodes: B, kind: power-loss, loss: all}
