# Only A and B hold the last entries. B loses its disk, learns the term from C, and restarts.
# Then A returns and asks for its vote.
version: 1
runs: 8
steps:
  - elect: A
  - write: 2
  - isolate: C
  - write: 2
  - isolate: A
  - lose_disk: B
  - heal: C
  - wait: 1s
  - crash: {nodes: B, kind: process-kill}
  - wait: 500ms
  - heal: A
  - wait: 2s
