# A takes a snapshot while it alone holds a configuration entry, which B then overwrites.
version: 1
runs: 8
cluster: {voters: 4}
steps:
  - elect: A
  - write: 2
  - isolate: A
  - change_voters: {to: [A, B, C], until: first-appended}
  - snapshot: A
  - elect: B
  - write: 1
