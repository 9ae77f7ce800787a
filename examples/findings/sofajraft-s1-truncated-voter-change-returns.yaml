# A is killed between the two deletions of a truncation, and recovers a voter change that it dropped.
# Expected: recovered the voters joint
version: 1
target: sofajraft
steps:
  - elect: A
  - write: 3
  - isolate: A
  - change_voters: {to: [A, B], until: requested}
  - elect: B
  - write: 1
  - heal: A
  - wait: 3s
addressed_faults:
  - {node: A, incarnation: 1, phase: follower, role: log/N.log, call: data-sync, occurrence: 2, kind: process-kill}
