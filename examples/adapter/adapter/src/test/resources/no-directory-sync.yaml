# The state file is renamed into place, but its directory is not synced.
version: 1
runs: 1000
snapshot: {interval: 0}
faults: {installs: 0, voter_changes: 0}
library: {sync_directory: false}
