# The voters go from A,B to A to A,C,D. A returns on a copy from the time of A,B, beside B.
version: 1
runs: 8
cluster: {voters: 2, spares: 2}
steps:
  - elect: A
  - write: 2
  - copy_disk: A
  - change_voters: A
  - change_voters: [A, C, D]
  - write: 2
  - isolate: [C, D]
  - roll_back_disk: A
  - wait: 2s
