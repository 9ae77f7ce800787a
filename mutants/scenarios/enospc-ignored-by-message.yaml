# B's next log write fails, and B restarts later.
version: 1
runs: 8
library: {segment_bytes: 65536}
steps:
  - elect: A
  - write: 2
  - wait: 100ms
  - crash: {nodes: B, kind: enospc, at_call: 1}
  - write: 2
  - wait: 100ms
  - crash: {nodes: B, kind: process-kill, optional: true} # A correct B has already stopped.
