# B's snapshot is one block: create, write, write the footer. The footer's write fails, and B
# restarts later.
version: 1
runs: 8
snapshot: {bytes: 1KB, chunk_bytes: 4KiB}
library: {segment_bytes: 128}
steps:
  - elect: A
  - write: 12
  - wait: 100ms
  - crash: {nodes: B, kind: enospc, at_call: 3}
  - snapshot: B
  - write: 2
  - crash: {nodes: B, kind: process-kill, optional: true} # A correct B has already stopped.
