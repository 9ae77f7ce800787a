# B saves C's storage stamp in five calls, then its vote for C, whose write fails. B restarts once
# C has won with that vote.
version: 1
runs: 8
steps:
  - elect: A
  - write: 1
  - wait: 100ms
  - isolate: A
  - crash: {nodes: B, kind: eio, at_call: 7}
  - elect: C
  - crash: {nodes: B, kind: process-kill}
