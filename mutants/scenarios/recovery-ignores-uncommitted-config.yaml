# A restarts with a configuration entry that is synced and not committed.
version: 1
runs: 8
steps:
  - elect: A
  - write: 1
  - isolate: A
  - change_voters: {to: [A, B], until: first-appended}
  - wait: 20ms
  - crash: A
