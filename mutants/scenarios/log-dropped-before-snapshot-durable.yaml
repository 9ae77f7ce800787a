# B acknowledges a change from A,B,C to A,B,D, falls behind, and crashes at each storage call of
# its install.
version: 1
sweep: {nodes: B, phase: install}
steps:
  - elect: A
  - change_voters: [A, B, D]
  - write: 4
  - isolate: B
  - write: 4
  - snapshot: A
  - heal: B
  - catch_up: B
