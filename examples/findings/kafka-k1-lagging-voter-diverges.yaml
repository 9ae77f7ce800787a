# B restarts with a hole in its log, and then leads E, whose log ends inside the hole. E skips
# the missing commands and the voter change. Replay it with --keep-going.
# Expected: recovered a log that lacks indexes
version: 1
target: kafka
cluster: {voters: 5, spares: 1}
steps:
  - elect: A
  - write: 4
  - isolate: B
  - write: 2
  - isolate: E
  - write: 4
  - change_voters: [A, B, C, D, E, F]
  - write: 2
  - snapshot: A
  - heal: B
  - catch_up: B
  - write: 2
  - elect: B
  - write: 2
  - heal: E
  - wait: 2s
  - crash: {nodes: E, kind: process-kill}
addressed_faults:
  - {node: B, incarnation: 1, phase: install, role: "__cluster_metadata-N/N.log", call: rename, occurrence: 1, kind: process-kill}
