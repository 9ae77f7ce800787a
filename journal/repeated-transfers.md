# A snapshot that is sent again and again

## Problem

Four runs of a night [exhausted their heap](bugs/resent-snapshots-exhaust-the-heap.md). Ratis's gRPC leader keeps each chunk for 16 election timeouts, and sent 20 MB every 5 ms.
The memory is the library's, and the work budget ends such a livelock only after about 2,400 chunks.

The right verdict is known. With a heap of 6 GiB, `ratis-resends-snapshot.yaml` ends at `no-progress`, "a snapshot transfer never succeeds", after 11 CPU seconds.

## Options

Each figure is one replay of that file with a heap of 1,985 MiB.

| Option | Result |
|---|---|
| Saturate the link after 280 MB without progress, as many small messages do | **It hid the bug.** Appends were delayed too, so the leader repeated them, paused after ten rejections, and lost its leadership. The next leader cured the follower |
| Delay only the chunks, by up to a quarter of an election timeout | The right verdict, with 865 MB live. I had expected 340 MB, from a timeout that Ratis multiplies by eight |
| **The same, by up to half of one** | The right verdict after 15 CPU seconds, with 610 MB live |
| One rate for all links of a sender | Not built. It bounds the heap for any number of followers, but with two the delay causes elections, which may cure a stall in any library |
| Report a stall after 50 copies | Not built. That is 250 ms of virtual time, and a library's own timer may end the exchange later |
| A default bandwidth | Not built. It changes every full-size trace, and 10 Gbit/s still carry 200 copies in that timeout |

`TransferPacer` counts the estimated bytes of chunks, and the real bytes of TCP segments. It starts after 100 MB and four snapshots, so other traces are unchanged.

Its first version took each chunk to have `snapshot.chunk_bytes`. A library that sends 20 MB in parts of 32 KB, whatever that setting says, would then have needed 300 election timeouts for one correct transfer.
A cap at the target's declared `maxChunkBytes` [was not enough](bugs/small-chunks-count-as-repeated-transfers.md), so a chunk now counts only if its sender has read that many bytes.

Pacing at first lasted until the receiver progressed, which [caused a false alarm](bugs/pacing-outlasts-its-fault.md). It now also ends at the start of each wait and after 100 election timeouts.

## The time of such a run

The [slowest runs that remained](long-tail.md#result) were such livelocks, at 80 and 140 s. Fewer work budgets used to mean less virtual time for a library's own timers: at 5 ms a copy, all eleven lasted 11 s.
With the pacer, 600 copies last the base timeout of 300 election timeouts. So a wait now ends after that time and 300 transfers without progress (`RepetitionLimit`).

The run above sends 1,641 chunks instead of 2,553. It has three chunks in each transfer. With one, the count falls from about 2,400 to 600; no such run of a real library was at hand to time.
A slow disk's backlog lengthens this limit.

## What remains

With one group, by the count of 41 copies for each follower, two followers in this livelock just fit in a worker's heap, and three do not. Neither case has been seen.
A snapshot that is sent from memory is not paced, so a sender that also copies and keeps each chunk can exhaust the heap.
A snapshot of 64 MB in one chunk would not fit either, since no delay grows with a chunk beyond 16 MB.
