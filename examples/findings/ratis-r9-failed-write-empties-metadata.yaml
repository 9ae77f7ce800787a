# The disk of C is full when it stores its first vote, and C is killed before it stores another.
# Expected: not found in properties
version: 1
target: ratis
steps:
  - block: {from: [A, B], to: C}
  - elect: A
  - crash: {nodes: C, kind: enospc, at_call: 2}
  - heal: C
  - wait: 2s
addressed_faults:
  - {node: C, incarnation: 1, phase: follower, role: ID/current/log_inprogress_N, call: write, occurrence: 1, kind: process-kill}
