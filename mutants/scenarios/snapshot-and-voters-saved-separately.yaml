# A,B,C becomes A,B,D while B lags. B crashes at each storage call of its install.
version: 1
sweep: {nodes: B, phase: install}
steps:
  - elect: A
  - write: 4
  - isolate: B
  - write: 4
  - change_voters: [A, B, D]
  - snapshot: A
  - heal: B
  - catch_up: B
