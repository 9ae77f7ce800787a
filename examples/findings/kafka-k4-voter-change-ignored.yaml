# A's uncommitted suffix is replaced by records that add D. No node crashes.
# Expected: uses the voters
version: 1
target: kafka
steps:
  - elect: A
  - write: 1
  - isolate: A
  - burst: {count: 10, nodes: A}
  - elect: B
  - change_voters: [A, B, C, D]
  - heal: A
