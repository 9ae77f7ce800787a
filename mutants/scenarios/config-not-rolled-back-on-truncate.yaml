# A alone holds a configuration entry, which B overwrites.
version: 1
runs: 8
steps:
  - elect: A
  - write: 1
  - isolate: A
  - change_voters: {to: [A, B], until: first-appended}
  - elect: B
  - write: 1
  - heal: A
  - catch_up: A
