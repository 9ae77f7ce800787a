# Of four voters, A appends the removal of D and is cut off. B is elected and is at once asked to
# remove A. B,C could then commit without any member of A's new majority.
version: 1
runs: 8
cluster: {voters: 4}
steps:
  - elect: A
  - write: 1
  - wait: 100ms
  - isolate: A
  - change_voters: {to: [A, B, C], until: first-appended}
  - elect: B
  - block: {from: B, to: D}
  - change_voters: [B, C, D]
