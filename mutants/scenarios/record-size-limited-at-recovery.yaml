# A command of 11 MiB is saved, and a node restarts on it.
version: 1
runs: 4
steps:
  - elect: A
  - write_sized: 11MiB
  - write: 2
  - catch_up: all
  - crash: B
