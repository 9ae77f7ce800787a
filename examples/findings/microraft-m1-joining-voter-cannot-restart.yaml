# D installs a snapshot that lists it as a voter, and is killed before it saves its voting flag.
# Expected: RaftState.promoteToVotingMember
version: 1
target: microraft
library: {store: sqlite}
steps:
  - elect: A
  - isolate: D
  - change_voters: [A, B, C, D]
  - write: 10
  - snapshot: [A, B, C]
  - heal: D
addressed_faults:
  - {node: D, incarnation: 1, phase: install, role: local-endpoint, call: write, occurrence: 1, kind: process-kill}
