# A,B,C becomes A,B,D while B lags, and B learns of it only through a snapshot.
version: 1
runs: 8
steps:
  - elect: A
  - write: 4
  - isolate: B
  - write: 4
  - change_voters: [A, B, D]
  - snapshot: A
  - heal: B
  - catch_up: B
