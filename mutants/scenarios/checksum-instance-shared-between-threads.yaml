# Threads are preempted while the log and the snapshot executors compute checksums. Every node then
# reads its files again.
version: 1
runs: 40
threads: {preemption: random}
snapshot: {interval: 7}
traffic: {clients: 3}
steps:
  - elect: A
  - write: 60
  - crash: {nodes: all, kind: process-kill}
