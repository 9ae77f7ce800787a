version: 1
simulation_version: 5
finding:
  build: fe7206d3c88439fe
  id: no-progress-3fd83245d1
  message: "A stalled: the requested voter change did not commit in an idle cluster within 192 s of virtual time without faults"
  rule: no-progress
  seed: s5ismAAu6OAwDN9ImMooxTAAARAQEDpigDAgQAAKCcAQACAQLG0AIGAgABAKCcAQADAQOmKAYDAQ0BoJwBAAMCA6rtAwMVAQoAoJwBAAABAqrtAwMlARRFkMsBAAICA_JEAwUEAQCgnAEAAAID8kQIAQABAKCcAQACAgPyRAUGARQBoJwBAAECA_JEAwMDAQCgnAEAAwMDoGMFDAABAKCcAQAAAwKq7QMDxQEBCgCgnAEAAQMCpigGBAERAKCcAQAABAOq7QMDtQMCAQCgnAEAAAUDqu0DA5ECAgAAoJwBAAUBA6rtAwPUBAQBAKCcAQACBAPG0AIDGAIBAKCcAQADBQOgYwNPBAAAoJwBAAEhAC8AGDA4QEhQWGBocHiAAZABmAGgAagBsAG4AcAByAHQAeAB6AHwAYgCkAKYAqACqAKwArgCwALIAtAC2ALgAugC8AL4AoADiAOQA5gDsAO4A8ADOP8
  signature: "no-progress: the requested voter change did not commit in an idle cluster"
  title: "Progress stops after all faults have ended: the requested voter change did not commit in an idle cluster"
  trace_digest: 0d37b4a224c04436
target: raft
scenario_seed: 365459329415757
cluster: {voters: 4, spares: 2, upgrade_from: 0}
snapshot: {bytes: 100KB, chunk_bytes: 1KiB, interval: 2}
traffic: {clients: 32, read_percent: 0, delete_percent: 0, compare_and_set_percent: 0, keys: 4, hot_key_percent: 0, value_bytes: 2500, boundary_percent: 0, degenerate_percent: 0}
disk: {model: linux, atomic_write_bytes: 512, latency: 10ms, stall_percent: 4, stall: 400ms, foreign_files: false, short_reads: false}
network: {delay: 8ms, bandwidth: 0, loss_percent: 0, duplicate_percent: 50, reorder_percent: 0, encoded: true, replay_percent: 50}
clock: {skew_percent: 5, offset: 10m, election_timeout: 200ms, heartbeat_interval: 50ms, origin_millis: 2147183648}
threads: {preemption: none, kept_switches: all, loop_budget: 2000000000}
jvm: {assertions: false, salted_recovery: false}
library:
  catch_up_election_timeouts: 3
  max_batch_entries: 256
  pipeline_depth: 4
  pre_vote: false
  retained_entries: 0
  segment_bytes: 128
steps:
  - elect: all
  - write: 1
  - reconfigure: {nodes: [B, C, D], setting: catch_up_election_timeouts, value: 20}
  - reconfigure: {nodes: [B, C, D], setting: max_batch_entries, value: 1}
  - reconfigure: {nodes: [B, C, D], setting: pipeline_depth, value: 32}
  - reconfigure: {nodes: [B, C, D], setting: snapshot.chunk_bytes, value: 4KiB}
  - reconfigure: {nodes: [B, C, D], setting: snapshot.interval, value: 0}
  - stop: {nodes: B, downtime: 36ms, linger: 25ms}
  - write: 2
  - catch_up: B
  - crash: {nodes: C, kind: process-kill, downtime: 309ms}
  - write: 2
  - catch_up: C
  - crash: {nodes: D, loss: "random:35", downtime: 9ms}
  - write: {count: 3, wait: false}
  - catch_up: D
  - write: 1
  - elect: all
  - change_voters: {to: [A, B, D, F], until: requested}
  - crash: {nodes: B, downtime: 2ms}
  - change_voters: [A, B, D, F]
  - write: 1
  - change_voters: {to: [B, C, D, F], until: first-committed}
  - change_voters: [A, B, D, E]
  - write: 1
  - elect: E
  - isolate: E
  - burst: {count: 3, nodes: E}
  - wait: 50ms
  - crash: {nodes: E, loss: "random:19"}
  - heal: E
  - elect: E
  - snapshot: [B, D]
  - write: 1
  - stall_disk: {nodes: leader, duration: 927ms, executor: 25}
  - isolate: leader
  - burst: {count: 3, nodes: leader}
  - wait: 50ms
  - crash: {nodes: leader, kind: process-kill, downtime: 8ms}
  - elect: all
  - write: 7
  - elect: all
  - heal: all
  - write: 1
  - change_voters: [A, C, D, F]
  - change_voters: [A, B, D, E]
  - change_voters: [B, C, E, F]
  - settle
addressed_faults:
  - {node: B, incarnation: 1, phase: follower, role: "log/N.log", call: write, occurrence: 2, kind: short-write, loss: none}
  - {node: C, incarnation: 1, phase: leader, role: acknowledged-index, call: data-sync, occurrence: 2, kind: process-kill}
  - {node: D, incarnation: 1, phase: follower, role: "log/N.log", call: data-sync, occurrence: 3, kind: power-loss, loss: "torn-head:1"}
  - {node: D, incarnation: 2, phase: follower, role: "snapshot/N.snapshot.tmp", call: write, occurrence: 21, kind: power-loss, loss: drop-write}
  - {node: A, incarnation: 1, phase: leader, role: "snapshot/N.snapshot.tmp", call: write, occurrence: 37, kind: power-loss, loss: "random:69", downtime: 26ms}
  - {node: C, incarnation: 2, phase: follower, role: hard-state.tmp, call: write, occurrence: 5, kind: short-write}
  - {node: A, incarnation: 2, phase: follower, role: hard-state.tmp, call: rename, occurrence: 1, kind: process-kill}
  - {node: C, incarnation: 2, phase: follower, role: hard-state.tmp, call: sync, occurrence: 6, kind: power-loss, loss: "random:1"}
  - {node: B, incarnation: 2, phase: follower, role: hard-state.tmp, call: write, occurrence: 3, kind: enospc}
  - {node: D, incarnation: 3, phase: follower, role: "log/N.log.tmp", call: sync, occurrence: 12, kind: process-kill}
  - {node: A, incarnation: 3, phase: leader, role: "snapshot/N.snapshot.tmp", call: write, occurrence: 197, kind: power-loss, loss: drop-write}
  - {node: B, incarnation: 3, phase: leader, role: "log/N.log", call: data-sync, occurrence: 4, kind: power-loss, loss: size-before-data}
  - {node: A, incarnation: 4, phase: follower, role: "snapshot/N.snapshot.tmp", call: write, occurrence: 437, kind: eio}
  - {node: A, incarnation: 5, phase: follower, role: "snapshot/N.snapshot.tmp", call: write, occurrence: 273, kind: eio, loss: none}
  - {node: F, incarnation: 1, phase: follower, role: "snapshot/N.snapshot.tmp", call: write, occurrence: 596, kind: short-write}
  - {node: C, incarnation: 4, phase: follower, role: acknowledged-index, call: write, occurrence: 24, kind: eio}
  - {node: D, incarnation: 5, phase: follower, role: "log/N.log.tmp", call: write, occurrence: 79, kind: short-write, loss: none}
end_of_finding: true
