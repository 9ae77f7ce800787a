# Small runs without the costly kinds, so that a thousand campaigns fit in a few core-hours.
require: {repeated_runs: 0}
traffic: {operations: [20, 40], large_size_percent: 0, load_percent: 0}
faults: {crashes: [1, 2, 4, 12], idle_percent: 0, cycle_percent: 0}
profiles: [{name: small}]
