# E forgets its leader D, which it does not know as a member, and then gets a chunk from a follower.
# Expected: E stalled
version: 1
target: microraft
snapshot: {bytes: 300KB, chunk_bytes: 1KiB}
library: {snapshots_from_followers: true}
steps:
  - change_voters: [A, B, C, D]
  - catch_up: all
  - elect: D
  - write: 10
  - catch_up: all
  - transfer: D
  - wait: 200ms
  - snapshot: all
  - write: 2
  - change_voters: [A, B, C, D, E]
