# B's next hard-state write after a quiet period is its vote for C, and it fails. B restarts once
# C has won with that vote.
version: 1
runs: 8
steps:
  - elect: A
  - write: 1
  - wait: 100ms
  - isolate: A
  - crash: {nodes: B, kind: eio, at_call: 2}
  - elect: {nodes: C, optional: true} # A node that stops on the error gives C no vote.
  - crash: {nodes: B, kind: process-kill}
