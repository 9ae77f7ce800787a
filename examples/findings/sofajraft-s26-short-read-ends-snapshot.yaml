# The leader takes a short read for the end of the snapshot file, and B installs half of it.
# Expected: damaged snapshot bytes
version: 1
target: sofajraft
disk: {short_reads: true}
snapshot: {bytes: 20KB}
steps:
  - elect: A
  - isolate: B
  - write: 5
  - snapshot: [A, C]
  - wait: 100ms
  - heal: B
