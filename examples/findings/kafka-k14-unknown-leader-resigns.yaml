# C misses the addition of F, and the first thing it hears from F is F's resignation.
# Expected: Unknown leader endpoints
version: 1
target: kafka
cluster: {voters: 5, spares: 1}
steps:
  - elect: A
  - isolate: C
  - change_voters: [A, B, C, D, E, F]
  - elect: F
  - crash: {nodes: F, kind: process-kill}
  - heal: C
