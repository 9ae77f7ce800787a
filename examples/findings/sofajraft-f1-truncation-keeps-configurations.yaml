# A truncates a voter change and restarts. Release 1.3.15.bugfix recovers it; 1.4.1 passes.
version: 1
target: sofajraft
steps:
  - elect: A
  - write: 3
  - isolate: A
  - burst: {count: 3, nodes: A}
  - wait: 10ms
  - change_voters: {to: [A, B], until: requested}
  - elect: B
  - write: 1
  - heal: A
  - wait: 3s
  - crash: {nodes: A, kind: process-kill}
  - wait: 1s
