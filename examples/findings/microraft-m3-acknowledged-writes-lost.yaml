# Two of four voters commit writes. A holds an uncommitted fifth voter, and wins without those two.
# Expected: lacks the saved entry
version: 1
target: microraft
cluster: {voters: 4, spares: 1}
steps:
  - elect: A
  - write: 2
  - catch_up: all
  - isolate: A
  - change_voters: {to: [A, B, C, D, E], until: first-appended}
  - elect: B
  - isolate: D
  - write: 3
  - isolate: [B, C]
  - heal: [A, D]
  - elect: A
  - wait: 2s
