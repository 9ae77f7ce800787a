cluster: {voters: 3}
traffic: {clients: 5}
steps: [{elect: all}, {write: 250}, {crash: {nodes: B, kind: process-kill}}, {write: 250}]
