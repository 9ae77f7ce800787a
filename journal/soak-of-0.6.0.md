# The good library on a fleet, before release 0.6.0

## Question

[Release 0.5.0](soak-of-0.5.0.md) blamed its own library in 6 of 3 million runs. The three causes are fixed, and the search has changed since.

**Does the good library now pass 10 million runs of `examples/nightly.yaml`, 300,000 runs with four groups, 100,000 with values of up to 1 MB
in a worker's heap, and 20,000 of `raft-server`, without a violation, an error or an inconclusive run?**

That is about 140 core-hours, or over four hours of one machine with 32 cores. 300 workers need half an hour.
