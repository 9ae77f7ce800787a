# A sync fails and B stops. The kernel still serves the pages, but will never write them. B restarts,
# acknowledges the record, syncs later ones, and then loses power.
# Expected: but it had acknowledged
version: 1
target: kafka
seed: 2
traffic: {value_bytes: 9000}
steps:
  - elect: A
  - write: 4
  - catch_up: B
  - write: 1
  - catch_up: B
  - crash: B
addressed_faults:
  - {node: B, incarnation: 1, phase: follower, role: "__cluster_metadata-N/N.log", call: sync, occurrence: 3, kind: eio, loss: none}
