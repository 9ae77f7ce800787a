# B restarts on the build under test with the files of the earlier build.
version: 1
runs: 4
cluster: {upgrade_from: 1}
steps:
  - elect: A
  - write: 2
  - upgrade: B
  - stop: B
  - catch_up: B
