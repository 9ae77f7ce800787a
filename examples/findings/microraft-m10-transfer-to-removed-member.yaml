# The leader retries a transfer to C after it has removed C.
# Expected: TransferLeadershipTask.transferLeadership
version: 1
target: microraft
jvm: {assertions: false}
cluster: {voters: 4, spares: 0}
steps:
  - elect: A
  - write: 2
  - isolate: C
  - transfer: C
  - change_voters: [A, B, D]
  - wait: 500ms
