cluster: {voters: 3}
threads: {preemption: [none, random, pct, starve]}
steps: [{elect: all}, {write: 5}, {crash: {nodes: leader, kind: process-kill}}, {write: 5}]
