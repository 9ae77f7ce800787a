# The only voter raises its high watermark before it syncs the log.
# Expected: durable only on {}
version: 1
target: kafka
cluster: {voters: 1}
steps:
  - write: 1
