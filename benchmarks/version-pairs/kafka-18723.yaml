# Shows KAFKA-18723 on release 4.0.0, and passes on 4.4.0. C waits for records that A reads only after
# it has stepped down and replaced them.
# Usage: ./crashpoint check benchmarks/version-pairs/kafka-18723.yaml --target "$(targets/build kafka 4.0.0)"
version: 1
runs: 800
strategy: random
cluster: {voters: 5}
library: {file_send_delay_percent: 95, controller.quorum.append.linger.ms: 0}
steps:
  - elect: A
  - write: 2
  - wait: 1s
  - block: {from: A, to: [B, D, E]}
  - block: {from: [B, D, E], to: [A, C]}
  - burst: {count: 1, nodes: A}
  - wait: 200ms
  - burst: {count: 1, nodes: A}
  - wait: 250ms
  - burst: {count: 3, nodes: A}
  - wait: 10ms
  - heal: A
  - write: {count: 8, wait: false}
  - wait: 300ms
