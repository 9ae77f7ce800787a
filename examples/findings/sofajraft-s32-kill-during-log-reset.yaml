# B is killed while an install over its conflicting log destroys that log, which then never opens again.
# Expected: stopped during recovery
version: 1
target: sofajraft
steps:
  - elect: B
  - write: 3
  # The restart flushes B's log to a table file.
  - crash: B
  - elect: B
  - isolate: B
  - burst: {count: 12, nodes: B}
  - elect: A
  - write: 4
  - snapshot: A
  - heal: B
  - catch_up: B
  - settle
addressed_faults:
  - {node: B, incarnation: 2, phase: install, role: log/MANIFEST-N, call: delete, occurrence: 1, kind: process-kill}
