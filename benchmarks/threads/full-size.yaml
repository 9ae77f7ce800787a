# Full-size runs without the faults at which Ratis's known bugs would end most of them early.
full_size: true
cluster: {voters: 5}
disk: {model: process}
faults: {io_errors: 0, voter_changes: 0}
traffic: {read_percent: 0}
