# A alone holds a configuration entry, which B overwrites.
version: 1
runs: 8
cluster: {voters: 4}
steps:
  - elect: A
  - write: 1
  - isolate: A
  - change_voters: {to: [A, B, C], until: first-appended}
  - elect: B
  - write: 1
  - heal: A
  - catch_up: A
