# Only A and B hold the last entries. B loses its disk, learns the term from C, and restarts.
# Without pre-vote, C asks for its vote although the two are no quorum.
version: 1
runs: 8
library: {pre_vote: false}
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
  - wait: 2s
