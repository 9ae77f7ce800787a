# A holds saved entries beyond B's snapshot, then a conflicting suffix of the same term. After a
# restart A no longer knows what is committed, so its hint skips the whole term and B sends the
# snapshot.
version: 1
runs: 8
steps:
  - elect: A
  - write: 4
  - snapshot: B
  - write: 4
  - wait: 100ms
  - isolate: A
  - burst: {count: 4, nodes: A}
  - elect: C
  - write: 1
  - crash: {nodes: A, kind: process-kill}
  - elect: B
  - write: 1
  - heal: A
  - catch_up: A
