# B falls behind a compacted log, and crashes at each storage call of its install.
version: 1
sweep: {nodes: B, phase: install}
steps:
  - elect: A
  - write: 4
  - isolate: B
  - write: 4
  - snapshot: A
  - heal: B
  - catch_up: B
