# A restarted node reads more than 8 MiB of committed entries at once, while a new entry is appended.
# Expected: expected a prefix of the saved history
version: 1
target: kafka
traffic: {clients: 16}
network: {delay: 8ms}
library: {controller.quorum.append.linger.ms: 0}
steps:
  - elect: A
  - write_sized: {bytes: 1MB, count: 9}
  - crash: {nodes: all, kind: process-kill}
  - burst: {count: 300, nodes: all}
  - write: 20
