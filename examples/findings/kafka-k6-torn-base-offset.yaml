# A's 47th batch starts 9 bytes before a sector boundary. A power loss keeps only its second
# sector.
# Expected: recovered a history through index 0
version: 1
target: kafka
cluster: {voters: 5}
traffic: {value_bytes: 1, keys: 1}
steps:
  - elect: A
  - write: 60
addressed_faults:
  - {node: A, incarnation: 1, phase: leader, role: "__cluster_metadata-N/N.log", call: sync, occurrence: 47, kind: power-loss, loss: torn-head}
