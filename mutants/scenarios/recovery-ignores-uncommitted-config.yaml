# A restarts with a configuration entry that is synced and not committed.
version: 1
runs: 8
cluster: {voters: 4}
steps:
  - elect: A
  - write: 1
  - isolate: A
  - change_voters: {to: [A, B, C], until: first-appended}
  - wait: 20ms
  - crash: A
