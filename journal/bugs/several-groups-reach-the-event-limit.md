# A run with several groups and snapshots of 2 GiB reaches the event limit

- State: open
- Found by: an independent model tester
- Test: none, since the run has 13 million events; `replay` takes the scenario below

## Symptom

One of 4,537 default runs on `raft` with two to four groups was inconclusive: "the run reached its limit of 13184399 events". So its campaign exited with status 3.
With `--snapshot-bytes 1MB` it passes, after 1,259,707 events. The build before the check of leftover files reaches the same limit.

## Cause

Not proven. The run was past 6,900 s of virtual time at event 4,000,000, and the two events that I sampled there and before were a heartbeat and an append response.
Group 2 is created while its voter B is isolated, and `raft` commits nothing before each initial voter has taken part.
So its writes probably wait for timeouts that grow with the snapshot size, while every group sends heartbeats. `WorkBudget`'s event limit does not grow with the groups.

## Fix

None yet. Candidates: scale the event limit by the group count, or do not await the writes of a group that is created during a fault.

```yaml
version: 1
simulation_version: 5
scenario_seed: 427222012279437
cluster: {voters: 3, spares: 2, upgrade_from: 0, groups: 3}
snapshot: {bytes: 2151228520, chunk_bytes: 1MiB, interval: 0}
traffic: {clients: 1, client_processes: false, read_percent: 0, delete_percent: 0, compare_and_set_percent: 0, keys: 4, hot_key_percent: 80, value_bytes: 8, boundary_percent: 0, degenerate_percent: 0, workload: default}
disk: {model: portable, atomic_write_bytes: 512, latency: 10ms, stall_percent: 0, stall: 400ms, foreign_files: false, short_reads: false}
network: {delay: 1ms, bandwidth: 0, loss_percent: 0, duplicate_percent: 0, reorder_percent: 0, encoded: true, replay_percent: 0, new_address_percent: 0, backoff: false}
clock: {skew_percent: 0, offset: 10m, election_timeout: 200ms, heartbeat_interval: 50ms, origin_millis: 1000000000}
threads: {preemption: none, kept_switches: all, loop_budget: 2000000000}
jvm: {assertions: true, salted_recovery: false}
library:
  catch_up_election_timeouts: 3
  max_batch_entries: 16
  pipeline_depth: 1
  pre_vote: true
  retained_entries: 0
  segment_bytes: 512
scripted_steps: 0
steps:
  - select_groups: 0
  - elect: [A, C]
  - write: 4
  - isolate: B
  - write: 64
  - select_groups: 2
  - write: 4
  - crash: {nodes: C, kind: process-kill, downtime: 1h, optional: true}
  - crash: {nodes: C, kind: process-kill, downtime: 514ms, at_call: 2, optional: true}
  - delete_group: {group: 2, wait: false}
  - create_group: {group: 2, voters: [A, B, E]}
  - crash: {nodes: A, kind: process-kill, downtime: 53ms, optional: true}
  - select_groups: 2
  - write: 5
  - redeliver: {nodes: A, count: 62}
  - crash: {nodes: A, kind: process-kill, downtime: 57ms, optional: true}
  - restart: C
  - select_groups: 0
  - snapshot: leader
  - heal: B
  - catch_up: B
  - select_groups: 1
  - write: 2
  - snapshot: all
  - move_replica: {from: C, to: D}
  - crash: {nodes: C, downtime: 39ms, optional: true}
  - write: 6
  - select_groups: 0
  - crash: {nodes: B, kind: process-kill, downtime: 362ms, optional: true}
  - select_groups: 2
  - write: 2
  - snapshot: all
  - crash: {nodes: A, kind: process-kill, downtime: 99ms, at_call: 3, optional: true}
  - move_replica: {from: A, to: C}
  - write: 6
  - snapshot: all
  - move_replica: {from: C, to: A}
  - crash: {nodes: C, loss: "random:29", downtime: 79ms, optional: true}
  - write: 5
  - select_groups: 0
  - settle
addressed_faults:
  - {node: A, incarnation: 3, phase: follower, role: "#2272", call: rename, occurrence: 2, kind: process-kill}
  - {node: C, incarnation: 3, phase: follower, role: "#2272", call: rename, occurrence: 1, kind: process-kill}
  - {node: B, incarnation: 1, phase: follower, role: "#8641", call: sync-directory, occurrence: 18, kind: power-loss, loss: "keep-operation:1"}
  - {node: B, incarnation: 2, phase: follower, role: "#2272", call: write, occurrence: 6, kind: power-loss, loss: "keep-operation:1"}
```
