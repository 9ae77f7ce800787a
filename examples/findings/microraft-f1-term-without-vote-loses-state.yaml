# C learns a term without voting in it, acknowledges entries, and restarts. Fixed in 0.9.
# Expected: recovered a history through index 0
version: 1
target: microraft-0.7
library: {store: sqlite}
steps:
  - isolate: C
  - elect: A
  - write: 2
  - heal: C
  - catch_up: C
  - crash: {nodes: C, kind: process-kill}
