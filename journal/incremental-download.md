# The end of a night

## The problem

The [second night](where-the-time-goes.md#the-second-night) had its verdict 82 s after the limit, and its report after 123 s. The last merge took 14 s, and the client then
took 41 s for 1.2 GB of `runs.ndjson` and 298 MB of findings. A night with more runs or findings could not keep the two minutes.

## How it was measured

A throwaway worker emulated a large fleet on two cores, which it shared with three replicas, TLS and a real `check`. Its merges were real.
Its other tasks returned copies of real results of Ratis, about 120 a second with 300 findings; 1,000 real workers return about 100. A listed run had 1.45 kB.
The findings were copies of 20 real ones, so they shared their files. With 5,000 findings, each file was replaced by a small one. Each figure is from one run.

## Results

| Campaign | Measure | Before | After |
|---|---|---|---|
| 1.5 million runs, 1 million of them listed; 300 findings of 183 MB | From the last merge to the exit of `check` | 13.4 s | 2.9 s |
| 166,000 runs; the same findings | The same | | 2.1 s |
| 5,000 findings in 15,000 files | The same | | 4.3 and 3.6 s |
| 5,000 findings | CPU time of the last merge | 28.8 s | 6.9 s |
| 5,000 findings | CPU time of all merges, without the report | 80 s | 53 s |

The first row understates a real fleet's cost: the same download took 41 s over a network.

| Change | Gain by itself |
|---|---|
| The client downloads while the campaign runs | The first row |
| The shrinking task records a scenario's step count, masks and settings | The last merge had parsed each finding's file again, in 21 of its 29 CPU seconds |
| A night chooses its refinements once for each merge, not for each result | 38 to 0.8 CPU seconds in the profiles. The choice reads every finding |
| The last merge returns no state | Its result has 4.3 instead of 10 MB |

With 300 findings, a merge took 0.1 to 0.2 CPU seconds for 80 to 170 results, so the single chain has room for several times a night's rate.
The three replicas together took about 1.2 cores. The cold start was not emulated: it depends on a network.

## The download

After each merge, the client reads the lines of the finished tasks, up to the first open task. So the order of `runs.ndjson` stays that of the tasks.
A confirmation's result names its finding's files, and the client writes those too. A refinement later replaces them.
A campaign with fewer than 10,000 runs and 100 findings downloads only at its end, since a busy leader has few transactions for clients.

A ledger can be restored while a client follows it, so nothing that was read early is trusted. At the end, the client compares a sum of the tasks' digests with the ledger's,
and downloads all runs again if it differs. It compares each finding's file with the outcome by its hash.

| Option | Why not |
|---|---|
| Download in parallel after the verdict | Still linear. 5,000 findings of Ratis have 3 to 5 GB |
| Read the results in the order of their completion | No slow task would hold the client back, but it needs a new column, and a campaign with a run count needs the order of its tasks |
| Put the files' hashes into the progress | Every merge and every poll would carry them |
| Shorten the seeds, which are most of a line | It changes a format, and does nothing for the findings |

Wrong guess: that the last merge's 14 s were the library's list of sites. That takes 0.5 to 1 s.

## What stands in the way

- A slow task holds back the lines of all later ones. Only the first million runs are listed, so that costs at most what the whole download did, and nothing in a larger night.
- Every merge reads and writes the whole state: 1.2 kB for each finding, and 0.4 kB of progress. With 5,000 findings it took 1.3 CPU seconds, and 3.5 s with its transfers on the shared cores.
  A violation at the deadline needs three merges. The state would have to be split by finding.
- Most of the remaining last merge groups the findings, which each report does again.
