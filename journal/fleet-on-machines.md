# The fleet on real machines

## Questions

One machine with 32 cores cannot answer these.

1. **Does a power loss of one or all coordinators lose anything?** A killed process keeps its page cache, so no local test depends on a sync.
   Three coordinators and one machine for the clients answer it.
2. **Does a night hold on Ratis?** Sleeping workers download no jar, have no memory limit and produce no findings, and one machine has the memory for
   about 25 real ones. A few dozen machines of 1 core and 4 GiB show whether a worker fits, and whether failures cause errors. Only 1,000 show
   whether the coordinators, the single merge and the report keep up with their downloads, results and findings.
