# A takes a snapshot that ends just before an uncommitted voter change, which is then truncated.
# Expected: uses the voters none
version: 1
target: kafka
cluster: {voters: 4, spares: 0}
steps:
  - elect: A
  - write: 1
  - catch_up: all
  - isolate: A
  - change_voters: {to: [A, B, C], until: first-appended}
  - snapshot: A
  - elect: B
  - heal: A
