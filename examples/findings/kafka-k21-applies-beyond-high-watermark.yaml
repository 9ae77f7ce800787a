# A restarted node reads more than 8 MiB of committed entries at once, while a new entry is appended.
version: 1
target: kafka
runs: 8
traffic: {clients: 8}
network: {delay: 8ms}
library: {controller.quorum.append.linger.ms: 0}
steps:
  - elect: A
  - write_sized: {bytes: 1MB, count: 9}
  - crash: {nodes: all, kind: process-kill}
  - write: 20
