# B is killed during each of a series of installs.
version: 1
runs: 4
steps:
  - elect: A
  - start_cycle
  - isolate: B
  - write: 4
  - snapshot: leader
  - crash: {nodes: B, kind: process-kill, phase: install, at_call: 3}
  - heal: B
  - catch_up: B
  - repeat_cycle: 2
