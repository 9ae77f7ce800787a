# B returns with a copy of its disk that lacks saved entries. Only C can expose the rollback, and it
# has restarted since it last heard from B.
version: 1
steps:
  - elect: A
  - write: 2
  - crash: B
  - wait: 200ms
  - isolate: C
  - write: 2
  - crash: C
  - isolate: A
  - lose_disk: {nodes: B, older_copy: true}
  - heal: C
  - wait: 2s
