# A is paused while another leader commits writes. It then answers a read without any response.
# Expected: A answered a read
version: 1
target: jgroups-raft
steps:
  - elect: A
  - write: 4
  - isolate: A
  - pause: {nodes: A, duration: 5s}
  - elect: [B, C]
  - write: 4
  - burst: {count: 1, nodes: A, reads: true}
  - wait: 6s
