# Ratis over gRPC, and its undecided runs

All figures are single runs on JDK 25, and all causes are model-labelled.

## The problem

Most users of Ratis run its pipelined gRPC appender, and the adapter ran only the blocking one. Three of 24 known upstream bugs had no
finding of their own. A campaign of 44,740 runs had two runs that did not end and three inconclusive ones.

## Where to cut gRPC

| Option | Result |
|---|---|
| Give `GrpcLogAppender` an RPC class of ours | Not built. It casts to a final class, whose name and client constructors differ between releases |
| gRPC's in-process transport | Not built. It would cross nodes without the simulated network |
| Netty on a simulated socket | Not built. It would put HTTP/2 into every run, and hide the meaning of each message |
| Hide Netty's two builders, and implement gRPC's `Channel` and `Server` | Chosen. Ratis calls about ten methods of the builders, from 2.4.1 to 3.3.1 |

Calls share a connection, so the requests of an old stream precede those of its successor, as on TCP. A connection does not retransmit:
a lost segment resets it. Without pings, a lost last segment would leave a call open for ever, which would be a false stall. The timeout for
silence doubles, since a fixed one would reset a slow link for ever.

| Surprise | Fix |
|---|---|
| 2.4.1 closes its proxies with a parallel stream, which was an escape | With threads, it runs on its caller |
| Netty's allocator reads a property that each node sets, in an initializer that all runs share | The adapter hides that class too |
| A snapshot of 2.3 GB exhausted 1,200 MiB: the timeout task of each chunk references it | Above 64 MiB, a follower downloads the snapshot. That run then passed in the same heap |
| 2.4.1 sends a whole snapshot at one instant, and repeats it after each error. One such stall took 5 CPU minutes, even with a window of 32 frames | A send beyond the window takes 1 ms. That replay then took 66 s |
| A false stall: a client call blocked the thread that delivers messages | Client calls have their own thread. The blocking transport had this defect too |

About 25 findings of gRPC, download and priority runs were traced in their logs. One was that false stall, and five were new defects (R36 to R40).

Not built:

- `PROGRESS_UNDER_LOAD`: 201 such runs took 357 CPU seconds, and three took 25 to 32 s each. Ratis also does not promise it.
- Leader leases: a stale read would get the signature of R7.
- A client's retries: the retry cache is not stored, so a repeated command is legal after a restart, and the model has no such notion.

## Runs that did not end

| Run | Cause | Fix |
|---|---|---|
| A leader retried the open of a deleted snapshot, and logged two stack traces each time | Every storage call counted as progress, so no other thread ran. It would have ended as a false `node-hung`, as 17 of the first gRPC runs did | Opens, listings and stats do not end a busy loop |
| A removed node was stopped and restarted over 15,000 times | The wait for a deleted file watched the disk of an ended incarnation. Each restart applied old commands again, which restarted the timeout | The wait ends at the first fault |
| With 30 MB snapshots, a leak and its attribution took three minutes | The wait for the file to be closed made 300 writes, and so a snapshot every few | After eight snapshots of that node, it writes 16 times less often |
| On 2.4.1, an endless failing transfer left a file at each attempt | The search hashed every unsynced file at every call | A run hashes at most 256 shapes at one site |

Wrong guess: that the three inconclusive runs had two causes, one of them in the confirmation of probes. On the current build their seeds gave other traces,
so I rebuilt the campaign's commit and compared each run with its parent, event by event. All three first differed in a `settle_successor`,
where the majority check looked at later steps. Commit 89b99873 had already fixed that.

A later search had one more unconfirmed probe. In the cluster, a slow start let Ratis's election thread store a new vote before the adapter read the lost one back.
A probe has no preemptions, so its repeated confirmation now masks them in the recovering incarnation. That run is then confirmed.

## The three missed bugs

| Bug | Why it was missed | Change |
|---|---|---|
| RATIS-2172 | A slow first execution happened once for each node, so any restart cured the stall | It happens in each incarnation. One search then showed the bug in run 101 |
| RATIS-2136 | A window after a deletion had no symptom in its signature | It names the exception, if the recovery throws. One campaign showed it in run 7 |
| RATIS-2906 | It shared one signature with R8, a torn tail, and one with R19. Which bug the shrunk run showed was chance | A missing sync before a later write to the same file has its own signature |

Still slow, though bounded: before 3.2, Ratis writes its configuration byte by byte for every chunk. A run of 3.1.0 with over 1.9 million events, and its
attribution, outlasted a campaign's time limit.

Tried and removed (commit c2027678): starting a window where its recovery starts to throw. It told RATIS-2136 from R3, whose window directly
precedes it in an install. But a damaged record is first a torn tail and then an exception, so one bug was blamed on a later, innocent write.
