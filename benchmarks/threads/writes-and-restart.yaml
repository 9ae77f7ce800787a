cluster: {voters: 3}
traffic: {clients: 5}
threads: {preemption: [none, random, pct, starve]}
steps: [{elect: all}, {write: 250}, {crash: {nodes: B, kind: process-kill}}, {write: 250}]
