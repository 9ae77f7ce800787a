# C downloads a part of the snapshot at index 100, catches up by log, and takes that snapshot itself.
# Its next download deletes the chunks at index 100, which are now its only snapshot.
# Expected: RaftNodeImpl.applyRestoredRaftGroupOps
version: 1
target: microraft
jvm: {assertions: false}
snapshot: {bytes: 300KB, chunk_bytes: 1KiB}
library: {store: sqlite, default_snapshot_interval: 100}
steps:
  - elect: A
  - write: 93
  - catch_up: all
  - isolate: C
  - write: 10
  - catch_up: B
  - crash: {nodes: A, kind: process-kill} # A restarted node keeps no entry before its snapshot.
  - restart: A
  - elect: A
  - write: 1
  - heal: C
  - wait: 200ms
  - transfer: B
  - wait: 200ms
  - catch_up: C
  - isolate: C
  - write: 30
  - snapshot: [A, B]
  - heal: C
  - wait: 200ms
  - transfer: A # Saving the new term commits the deletion.
  - wait: 100ms
  - crash: {nodes: C, kind: process-kill}
