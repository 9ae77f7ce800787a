# A node's log executor stalls. During the stall two successive leaders truncate its log, the second
# at a lower index.
version: 1
runs: 4
cluster: {voters: 5}
network: {delay: 15ms}
steps:
  - elect: A
  - write: 1
  - wait: 200ms
  - block: {from: A, to: [C, D, E]}
  - burst: {count: 1, nodes: A}
  - wait: 50ms
  - block: {from: A, to: all}
  - burst: {count: 1, nodes: A}
  - wait: 20ms
  - stall_disk: {nodes: A, executor: 1, duration: 8s}
  - block: {from: [C, D, E], to: [C, D, E]}
  - wait_for: {event: vote, nodes: [C, D, E], count: 3}
  - block: {from: B, to: [C, D, E]}
  - wait_for: {event: leadership-start, nodes: B}
  - wait_for: {event: truncation, nodes: A}
  - isolate: B
  - heal: [C, D, E]
  - write: 1
