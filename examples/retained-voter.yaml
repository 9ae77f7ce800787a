# The voters change from A,B,C to A,B,D while the retained voter B is cut off. B then installs a
# snapshot. The sweep crashes B before every storage call of that install, with every class of
# lost writes. Before it passes, it crashes B again before every later storage call, after each
# distinct disk that a first crash leaves.
version: 1
sweep: {nodes: B, phase: install, recovery: true}
runs: 1000000

cluster: {voters: 3, spares: 1}
snapshot: {bytes: 12KB, chunk_bytes: 4KiB}
disk: {model: portable}

profiles:
  - name: cut-before-joint
    steps:
      - &isolate-b # B holds a snapshot and acknowledged entries of its own, then falls behind.
        - elect: A
        - write: 4
        - snapshot: B
        - write: 4
        - isolate: B
        - wait: 1s # A transport with retransmission now gives up on B.
        - write: 20
      - snapshot: A
      - change_voters: [A, B, D]
      - slow_down: {nodes: B, delay: 10ms, duration: 5s} # Heartbeats now arrive while B recovers.
      - &install-on-b
        - heal: B
        - catch_up: B
        - write: 2

  - name: cut-inside-joint
    steps:
      - *isolate-b
      - change_voters: {to: [A, B, D], until: first-committed}
      - isolate: A # The final configuration cannot commit, so the snapshot holds the joint one.
      - snapshot: A
      - heal: A
      - change_voters: [A, B, D]
      - *install-on-b

  - name: cut-after-joint
    steps:
      - *isolate-b
      - change_voters: [A, B, D]
      - write: 4
      - snapshot: A
      - *install-on-b
      - block: {from: [B, D], to: A} # B acknowledges an entry that cannot commit, and receives it again.
      - burst: {count: 1, nodes: A}
      - wait: 50ms
      - redeliver: {nodes: B, count: 2}
      - wait: 50ms
