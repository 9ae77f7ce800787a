# A installs a snapshot that ends inside its own uncommitted entries of another term. Fixed in 0.9.
# Expected: its log does not continue the snapshot
version: 1
target: microraft-0.7
steps:
  - elect: A
  - write: 2
  - isolate: A
  - burst: {count: 20, nodes: A}
  - elect: B
  - write: 10
  - snapshot: [B, C]
  - heal: A
