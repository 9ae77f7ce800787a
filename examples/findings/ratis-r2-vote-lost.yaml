# C grants its first vote, and loses power before it writes its log.
# Expected: but it had promised term
version: 1
target: ratis
steps:
  - elect: [A, B]
  - write: 1
addressed_faults:
  - {node: C, incarnation: 1, phase: follower, role: ID/current/log_inprogress_N, call: write, occurrence: 1, kind: power-loss, loss: all}
