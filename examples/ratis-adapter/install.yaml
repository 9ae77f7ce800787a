# B installs a snapshot and then loses power.
version: 1
runs: 1
scenario_seed: 1
steps:
  - elect: A
  - isolate: B
  - write_sized: {bytes: 3KB, count: 4}
  - snapshot: A
  - wait: 1s
  - heal: B
  - catch_up: B
  - crash: B
