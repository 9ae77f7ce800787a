# Only A and B hold the last entries. B loses its disk, learns the term from A, and restarts.
# Without pre-vote, C asks for its vote after its pause, although the two are no quorum.
version: 1
runs: 8
library: {pre_vote: false}
steps:
  - elect: A
  - write: 2
  - isolate: C
  - pause: {nodes: C, duration: 3s}
  - write: 2
  - block: {from: B, to: A}
  - lose_disk: B
  - wait: 300ms
  - isolate: A
  - crash: {nodes: B, kind: process-kill}
  - heal: C
  - wait: 4s
