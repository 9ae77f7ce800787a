# A is killed between the two store calls of its first start.
# Expected: RaftSqliteStore.checkState
version: 1
target: microraft
library: {store: sqlite}
steps:
  - settle
addressed_faults:
  - {node: A, incarnation: 1, phase: recovery, role: initial-members, call: write, occurrence: 1, kind: process-kill}
