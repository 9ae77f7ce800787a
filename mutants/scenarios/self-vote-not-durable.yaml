# A wins an election and restarts in the same term.
version: 1
runs: 8
steps:
  - elect: A
  - crash: {nodes: A, kind: process-kill}
