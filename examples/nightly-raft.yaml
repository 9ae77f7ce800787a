# What a night on the bundled library runs beside nightly.yaml, since not every target can: a canary,
# snapshots beyond 2 GiB, and a crash at a fixed storage call of an install.
version: 1
runs: 11000
target: raft

require:
  canary: ack-before-log-sync
  full_size: 90%
  situations: {retained-voter-crash-in-install: 50%}

profiles:
  - name: large-snapshots # Snapshots beyond 2 GiB; such a run takes seconds.
    weight: 1
    full_size: true
    cluster: {voters: 5}
    snapshot: {bytes: 2.3GB, chunk_bytes: 16MiB}

  - name: retained-voter # F replaces E while B is cut off; B then crashes in its install.
    weight: 100
    full_size: true
    cluster: {voters: 5}
    # The chunk size decides which storage call of the install is the 15th.
    snapshot: {bytes: 20MB, chunk_bytes: [1MB, 1.6MB, 1.8MB, 2MB, 2.2MB, 2.5MB, 2.8MB, 3.3MB, 4MB, 5MB, 7MB]}
    traffic: {clients: [2, 8], keys: 1000, hot_key_percent: [0, 80], value_bytes: [16, 1000]}
    disk: {model: [linux, portable]}
    steps:
      - elect: A
      - write: 40
      - isolate: B
      - write: 40
      - change_voters: [A, B, C, D, F]
      - write: 10
      - catch_up: [A, C, D, F]
      - snapshot: [A, C, D, E, F] # Whichever of them leads next, B needs a snapshot from it.
      - crash: {nodes: B, phase: install, at_call: 15, loss: "random:1"}
      - heal: B
      - catch_up: B
      - write: 400
