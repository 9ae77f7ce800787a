# B has acknowledged an uncommitted entry when the request arrives again; it crashes at each
# storage call.
version: 1
sweep: {nodes: B, phase: follower}
steps:
  - elect: A
  - write: 1
  - block: {from: [B, C], to: A}
  - burst: {count: 1, nodes: A}
  - wait: 20ms
  - redeliver: {nodes: B, count: 4}
  - wait: 20ms
