# The power fails at the index write that follows a log write, so two more files are unsynced.
# With this seed, the torn batch starts just before a sector boundary.
version: 1
target: kafka
scenario_seed: 1173
traffic: {value_bytes: 2500}
steps:
  - elect: A
  - write: 12
addressed_faults:
  - {node: C, incarnation: 1, phase: follower, role: "__cluster_metadata-N/N.timeindex", call: write, occurrence: 2, kind: power-loss, loss: "torn-head:7"}
