# The library has no snapshots and fixed voters.
version: 1
runs: 300
snapshot: {interval: 0}
faults: {installs: 0, voter_changes: 0}
