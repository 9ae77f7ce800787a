# A night on a fleet, for any target, over the settings of different teams. Small runs search, and some are
# repeated at full size: a quarter of all runs until there are 200,000, and then 1%.
#
#   crashpoint check examples/nightly.yaml --seed "$(date +%Y%m%d)" --baseline last-night \
#     --output tonight --time-limit 6h --coordinator URL
#
# nightly-raft.yaml shows what depends on the library: a canary, and snapshots beyond 2 GiB.
version: 1
min_runs: 2000000 # The search goes on until the time limit.

search: {enlarged_percent: 1}

# The night is incomplete, and exits with status 3, unless all of this holds.
require:
  # A build of your library with a known bug, which the campaign must catch.
  # canary: library-without-sync.jar
  full_size: 10% # Of min_runs.
  situations:
    five-voters: 25%
    crash-of-leader: 1%
    crash-in-recovery: 0.5%
    crash-in-install: 1%
  supported_situations: # Each is required unless the target's declarations rule it out.
    retained-voter-crash-in-install: 0.5%
    log-truncated: 1%
    io-error: 1%
    lost-disk: 0.1%
    install-over-diverged-log: 0.1%
    snapshot-of-joint-configuration: 0.01%

# Owners, tickets and groups: see docs/reports.md.
# bugs: bugs.yaml

# muted:
#   - {signature: 'no-progress: * in LogAppender.*', reason: The fix is in review, until: 2027-02-01}

profiles:
  - name: default # Everything that the built-in campaign varies.
    weight: 10000

  - name: metadata-store # Small values, many reads, a few hot keys.
    weight: 2500
    cluster: {voters: 5}
    traffic: {read_percent: [30, 50], keys: 1000, hot_key_percent: 80, value_bytes: [16, 100]}

  - name: lock-service # Compare-and-set on few keys; leaders change often.
    weight: 1000
    cluster: {voters: [3, 5]}
    traffic: {compare_and_set_percent: 60, delete_percent: 20, keys: 100, value_bytes: 16}
    faults: {leader_changes: [1, 2], pauses: [0, 1, 2]}

  - name: event-log # Large batches of writes on slow disks.
    weight: 1500
    cluster: {voters: 3}
    traffic: {clients: [8, 16], read_percent: 0, value_bytes: [1000, 4000]}
    disk: {latency: [3ms, 8ms], stall_percent: [0, 2]}
    faults: {io_errors: [0, 1]}

  - name: multi-region # Slow, lossy links and skewed clocks.
    weight: 1000
    cluster: {voters: 5}
    network: {delay: [5ms, 15ms], loss_percent: [0, 2], reorder_percent: [0, 3]}
    clock: {election_timeout: 500ms, heartbeat_interval: 100ms, skew_percent: [5, 25]}
    faults: {partitions: [1, 2]}

  - name: host-replacement # Voters are replaced while others lag and crash.
    weight: 2000
    cluster: {voters: 5}
    faults: {installs: 1, voter_changes: [2, 3], install_crash_percent: 100, crashes: [0, 1]}

  - name: retained-voter # A voter falls behind across a voter change, and crashes in its install.
    weight: 100
    full_size: true
    cluster: {voters: 5}
    traffic: {clients: [2, 8], keys: 1000, hot_key_percent: [0, 80], value_bytes: [16, 1000]}
    faults: {installs: 1, voter_changes: [1, 2], install_crash_percent: 100}
