# A new leader gets a voter change before it has left an inherited joint configuration. The new
# voter does not catch up in time.
version: 1
runs: 8
cluster: {voters: 4}
library: {catch_up_election_timeouts: 5}
network: {delay: 15ms}
steps:
  - elect: A
  - write: 1
  - wait: 200ms
  - isolate: E
  - block: {from: [B, C, D], to: A}
  - change_voters: {to: [A, B, C], until: first-appended}
  - wait: 50ms
  - isolate: A
  - elect: B
  - change_voters: {to: [A, B, C, E], until: requested}
  - wait: 3s
