# A is cut off, and still answers reads after B and C have elected a leader and saved a write.
# Expected: A answered a read
version: 1
target: ratis
seed: 2
traffic: {clients: 8, read_percent: 80}
steps:
  - elect: A
  - write: 20
  - wait: 300ms
  - write: 1
  - isolate: A
  - elect: [B, C]
  - write: 300
