# A takes a snapshot between the joint and the final entry, and B installs it.
version: 1
runs: 8
steps:
  - elect: A
  - write: 4
  - isolate: B
  - write: 4
  - change_voters: {to: [A, B, D], until: first-committed}
  - isolate: A
  - snapshot: A
  - heal: all
  - catch_up: B
