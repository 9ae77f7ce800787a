# A wins one election after another and commits nothing, until its new-term entries fill its log.
# Expected: the cluster saved no write
version: 1
target: microraft
library: {default_snapshot_interval: 10, max_pending_entries: 10}
steps:
  - elect: A
  - write: 7
  - isolate: C
  - isolate: A
  - burst: {count: 10, nodes: A}
  - &two-terms
    - isolate: A
    - wait: 500ms
    - heal: A
    - elect: A
    - isolate: A
    - wait: 500ms
    - heal: A
    - elect: A
  - *two-terms
  - *two-terms
  - *two-terms
  - *two-terms
  - *two-terms
  - *two-terms
  - *two-terms
