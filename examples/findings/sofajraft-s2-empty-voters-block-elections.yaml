# D and E become voters before they hold any entry, and then refuse every pre-vote.
# Expected: the cluster saved no write
version: 1
target: sofajraft
network: {delay: 20ms}
steps:
  - elect: A
  - write: 3
  - change_voters: {to: [A, D, E], until: requested}
  # D and E have answered the first probe, and their first entries are in flight.
  - wait: 83ms
  - crash: {nodes: [D, E], kind: power-loss, loss: all, downtime: 3s}
  - wait: 3s
  - settle
