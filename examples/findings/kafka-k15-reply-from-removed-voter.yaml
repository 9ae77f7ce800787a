# The leader removes C while its BeginQuorumEpoch request to C is unanswered.
# Expected: acknowledgement from non-voter
version: 1
target: kafka
steps:
  - elect: A
  - write: 1
  - pause: {nodes: C, duration: 1s}
  - wait: 700ms
  - change_voters: [A, B]
  - wait: 1s
