# Runs that do not end

The throttles and the loop grants below were later replaced: see [one wait](one-wait.md) and [long loops](long-loops.md).

## The problem

Every wait has a bound in virtual time, and three runs still took many minutes: a SOFAJRaft follower downloaded 20 MB about 3,000 times,
jgroups-raft 1.0.10 repeated elections without a pause, and one batch of a Ratis campaign never returned. The only other bounds counted
events, a million in a liveness wait and five million in a run. The SOFAJRaft run had 177,000.

## Options

| Option | Result |
|---|---|
| A CPU timeout | Not built: the verdict would depend on the machine |
| Slow the network further, as `RetryThrottle` does | Not built. It had cut the SOFAJRaft run from 323 s to 54 s, and a delay that is long enough causes stalls of its own |
| One limit for the whole run | Not built. A fault cycle or a script of an hour legally costs more than a livelock |
| A token bucket that progress refills | Chosen |

An exhausted budget is no violation by itself: a correct leader may resend a snapshot for as long as a follower's disk is full. So the
run inserts a `settle`, which ends the faults and refills the bucket. Only a second exhaustion there is a stall. It gets the id
of the timeout, so that the shrinker can replace 20 MB by 1 KB and keep the finding.

The first version skipped to the last `settle` instead. A review showed that this passes runs which tested almost nothing: with a leader that answers
every acknowledgement with a heartbeat, one pass had executed 6 of its 49 steps. Calling every such run inconclusive would fail the nights of a correct
library that retries under a fault. The run now goes on, and only the eighth exhaustion makes it inconclusive.

The weights come from 100 replays of Ratis, at about 2.3 microseconds a unit with a thread slice of 8; a slice now counts 16.
2,500 default runs of `raft` have equal digests with and without the budget.

Wrong guess: that events, slices and bytes are all the work. After R9 leaves an empty MD5 file, Ratis deletes no snapshot and opens every
one at each new snapshot. That run took 161 s with 160,000 events, most of it in attribution, which captured a stack for every `stat`.
Opens and listings now count, and a read gets a stack only if it fails; the run alone then took 29 s. Reads and stats cannot count, since
their number depends on the JDK. Nor do loop iterations: without threads, a library's static caches outlive a run.

A full-size run of that SOFAJRaft livelock now takes 23 s with chunks of 4 MiB, where the budget ends it, and 25 s with 1 MiB, where
the bound in virtual time comes first. Before the adapter sized the library's chunk buffer, the second took 235 s, and the first was
stopped after ten minutes: the buffer grew by copying, inside the JDK, which nothing counts. The budget bounds a run's work, not its CPU time.

## Memory

| Run | Cause | Fix |
|---|---|---|
| `raft` with a 30 MB snapshot every ten entries: 1 of 6 runs exhausted 2,400 MiB | Up to 384 captured crash points each kept their snapshots | `CaptureBudget`; the live heap then peaked at 1,249 MiB |
| Ratis, 3 of 11,800 default runs | They draw a 2 GB snapshot, which the adapter read into one list | It streams |
| The same | Ratis maps the file in pieces of 1 MiB and never unmaps them | The disk references read-only mappings of large files weakly. The process peaks at 1.0 GB |

What a library itself keeps on the heap cannot be counted, so a lack of memory is still an `error`.

## Two false alarms

- A leader that cannot open its snapshot retries at once. Each failed call was an event, which counts as progress, so virtual time
  stood still, the descriptor limit never ended, and the loop budget reported `node-hung`. After 256 failures, each now takes 1 ms.
- `settle_under_load` required a voter change that Ratis refuses, because half of the voters are new. A control without load would
  also have excused a leader that is stuck. Instead, a change that the leader does not begin is requested one voter at a time.

## An exhausted budget is only a suspicion

A night reported a livelock on the good library: its leader was writing 29,000 entries in one batch, one file each. The bucket's capacity followed the steps'
operations, but the run had made far more calls than its steps name, and appending earned no credit. A legal variant that scans a preallocated 4 MiB segment was a hang.

| Option | Result |
|---|---|
| One more credit, for appended entries | Not built. Each credit guesses what a correct library spends, and the next library spends more |
| Repeat the run with a larger budget | Not built. Going on in the same run gives the same trace for less |
| Any progress refills the whole budget; a check goes on for 10 more budgets | Chosen. The credits for operations, snapshots and crashes are gone |

Siblings, all fixed the same way:

- The timeout in virtual time counted only the steps' operations too. It now counts calls, and starts again while nodes work off the commands that existed at its start.
- A task gets 16 more loop budgets, then four passes over its node's files. A factor of 100 was rejected on an estimate: an endless loop that adds to a list would
  fill the heap and become an `error`. An endless loop of writes ends after 256 MiB.
- 16 million silent tasks, not one million; 4,000 frames, not 500; a storm needs a further growth by 200,000 messages.
- An `OutOfMemoryError` that the library wrapped or caught was a failure or a stall of the node. It is now an `error`.

Wrong guess: that a larger budget costs only time. `entry-above-batch-limit-never-sent` then exhausted 2,400 MiB with over 4 million messages that waited in their
receiver's executor, where the storm detector did not count them. With them counted, its campaign takes 83 CPU seconds, against the release's 136 (one seed).

The cost: `snapshot-not-resent-after-disk-loss` repeats rejected appends, one more chain for each heartbeat. Its campaign did not end in 240 s, against 73 CPU seconds
in the release. `RetryThrottle` now applies to targets without threads too, after 50,000 fruitless messages, so the timeout decides after 4.2 million events, and
the campaign takes 158 s. Dropping repeated messages would be cheaper still, but would hide storms. Under `settle_under_load`, the healthy nodes keep refilling
the budget, so only virtual time ends the wait; one such Ratis run took over 3 CPU minutes.

The variant with 4 MiB segments passed all 368 runs that two threads made in ten minutes. Its own scan of each segment at each recovery takes most of the 3 s a run.

A second wrong guess: that four passes over the files are far more than a library needs. A legal variant checks each new file with a bitwise CRC, nine iterations a byte,
and hung on a 66 MB snapshot. Each byte that a task reads or writes now earns 128 units, which a loop without I/O does not get.

## Repeated responses

Three mutants resend a rejected append at once, and start one more such exchange with each heartbeat. The other nodes' progress resets `RetryThrottle`
and refills the budget, so one run was inconclusive after 8.4 million events and 71 CPU seconds.

| Option | Result |
|---|---|
| A rule: too many equal rejections are a violation | Not built. A library may retry without a pause until a timer of its own cures the cause |
| Queue repeated messages at a low rate | Not built. The queue would delay heartbeats and cause elections |
| Drop any repeated message | Not built. Messages that decode alike may differ, such as the heartbeats of two reads |
| Keep one equal rejection in transit, after 1,000 of them and 10 election timeouts | The existing timeout then decides. But `entry-above-batch-limit-never-sent` repeats an acknowledgement, and 7 of its runs in 7,771 stayed inconclusive |
| The same for any append response that comes 25 times a heartbeat | Chosen. It may drop responses to reads, but only of a node whose log has stood still for 10 election timeouts |

That run is now a stall after 552,000 events. A run of `lagging-learner-gets-no-snapshot` fell from 3.2 million events to 60,000.
