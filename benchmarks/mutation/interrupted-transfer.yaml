# B's transfer is cut off, and resumes with a newer snapshot of the same leader.
version: 1
snapshot: {bytes: 40KB}
steps:
  - elect: A
  - isolate: B
  - write: 4
  - snapshot: A
  - heal: B
  - wait: 80ms
  - block: {from: A, to: B}
  - write: 4
  - wait: 500ms
  - snapshot: A
