# Full-size runs only: each has a crash, 50,000 events, 500 saved writes, five snapshots of 20 MB
# and an install. Voters, traffic, faults and library settings vary with each run's seed.
version: 1
runs: 200
full_size: true

require:
  full_size: 98%
