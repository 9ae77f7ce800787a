# The leader replaces its snapshot while C downloads it, and answers C's next request with an error.
# Expected: unalignedRecords
version: 1
target: kafka
snapshot: {bytes: 1MB, chunk_bytes: 1KiB}
steps:
  - elect: A
  - crash: {nodes: C, kind: process-kill, downtime: 10s}
  - write: 5
  - snapshot: A
  - write: 1
  - restart: C
  - wait: 500ms
  - write: 5
  - snapshot: A
  - write: 1
