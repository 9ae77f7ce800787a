# The good library on a fleet, before release 0.6.0

## Question

[Release 0.5.0](soak-of-0.5.0.md) blamed its own library in 6 of 3 million runs. The three causes are fixed, and the search has changed since.

**Does the good library now pass 10 million runs of `examples/nightly.yaml`, 300,000 runs with four groups, 100,000 with values of up to 1 MB
in a worker's heap, and 20,000 of `raft-server`, without a violation, an error or an inconclusive run?**

That is about 140 core-hours, or over four hours of one machine with 32 cores. 300 workers need half an hour.

## Result

**The good library passed the first three campaigns at the first attempt. `raft-server` had errors, and passed after [one fix](bugs/failed-attempt-prolongs-later-ones.md).**

Each ran once, with JDK 25 and TLS, and without injected machine faults. Three coordinators had 4 cores each, and 300 workers had 1 core and 4 GiB.
All but the last ran on commit 00667122, and shared the workers. The last ran on 228f9874 with that fix.

| Campaign | Seed | Runs | Violated | Inconclusive | Errors | CPU seconds |
|---|---|---|---|---|---|---|
| `examples/nightly.yaml --time-limit 33m` | 30110104 | 12,536,011, of which 396,494 were full-size | 0 | 0 | 0 | 399,733 |
| `examples/groups.yaml --runs 300000` | 30110101 | 300,000 | 0 | 0 | 0 | 32,849 |
| Values of 100 KB to 1 MB, `--runs 100000` | 30110102 | 100,000 | 0 | 0 | 0 | 22,422 |
| `--target raft-server --runs 20000` | 30110103 | Cancelled at 3,280, after one run had held it up for over ten minutes | 0 | | | |
| `--target raft-server --time-limit 4m` | 30110105 | 28,822 | 0 | 0 | **18** | 56,282 |
| The same, with the fix | 30110106 | 28,580 | 0 | 0 | 0 | 67,693 |

The third campaign had two profiles. Three quarters of its runs drew `value_bytes` from 100 KB, 300 KB, 700 KB and 1 MB.
The others had five voters, 100,000 keys, and values of 300 KB or 1 MB.

The night never reached the situation `install-keeps-suffix`. The machines were held for 260 core-hours, about twice the estimate,
since `raft-server` ran three times and the night made a quarter more runs than it needed.

## Second question

`raft-server` failed once, and the Raft library's recovery and the sweep have changed since. **Do the same four campaigns pass on the later code, with new seeds?**
The cluster is the same. One machine would need over four hours.

**Three passed. The night had one false alarm, and passed with another seed after [its fix](bugs/restored-cluster-loses-majority-of-disks.md).**

| Campaign | Commit | Seed | Runs | Violated | Inconclusive | Errors | CPU seconds |
|---|---|---|---|---|---|---|---|
| `examples/groups.yaml --runs 300000` | 6659f0e9 | 40110101 | 300,000 | 0 | 0 | 0 | 28,228 |
| Values of 100 KB to 1 MB, `--runs 100000` | 6659f0e9 | 40110102 | 100,000 | 0 | 0 | 0 | 16,469 |
| `--target raft-server --runs 20000` | 6659f0e9 | 40110103 | 20,000 | 0 | 0 | 0 | 46,423 |
| `examples/nightly.yaml --time-limit 31m` | 6659f0e9 | 40110104 | 11,448,881 | **1** | 0 | 0 | 358,266 |
| `examples/nightly.yaml --time-limit 25m` | da515e06 | 40110105 | 12,775,090, of which 400,758 were full-size | 0 | 0 | 0 | 367,288 |

The first night had passed 12.5 million runs with that bug in the checker, so a night that passes does not exclude false alarms of this rarity.
The two clusters were held for about 375 core-hours, of which 35 were idle time after the last campaign.
