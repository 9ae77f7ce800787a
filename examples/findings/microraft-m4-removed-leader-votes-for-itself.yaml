# A appends its own removal and loses its leadership. It then wins with one vote of three.
# Expected: A became leader
version: 1
target: microraft
cluster: {voters: 4, spares: 0}
steps:
  - elect: A
  - write: 2
  - catch_up: all
  - isolate: A
  - change_voters: {to: [B, C, D], until: first-appended}
  - isolate: C
  - isolate: D
  - wait: 1s
  - heal: A
  - wait: 2s
