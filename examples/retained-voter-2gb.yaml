# The case of retained-voter.yaml with five voters and snapshots above 2^31 bytes, at a
# sample of its crash points. A machine with one core and 4 GiB of memory is enough.
version: 1
sweep: {nodes: B, phase: install, sample_percent: 10}
runs: 200000

cluster: {voters: 5, spares: 1}
snapshot: {bytes: 2.3GB, chunk_bytes: 16MiB}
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
        - write: 20
      - snapshot: A
      - change_voters: [A, B, C, D, F]
      - &install-on-b
        - heal: B
        - catch_up: B
        - write: 2

  - name: cut-inside-joint
    steps:
      - *isolate-b
      - change_voters: {to: [A, B, C, D, F], until: first-committed}
      - isolate: A # The final configuration cannot commit, so the snapshot holds the joint one.
      - snapshot: A
      - heal: A
      - change_voters: [A, B, C, D, F]
      - *install-on-b

  - name: cut-after-joint
    steps:
      - *isolate-b
      - change_voters: [A, B, C, D, F]
      - write: 4
      - snapshot: A
      - *install-on-b
