# Testing on real processes and disks

## The linearizability checker

It must share nothing with the model, and decide histories of 800,000 operations, of which a tenth
hit one key and hundreds have no response.

| Option | Outcome |
|---|---|
| Sort by the log index in each response | Linear, but it relies on the server, and operations without a response have no index |
| Gibbons and Korach's zones for unique values | Covers reads and writes, but neither compare-and-set nor delete, whose value is not unique |
| Wing and Gong's search with Lowe's memoization | General, but each write without a response doubles the states for the rest of the history |
| **That search, reduced by unique values** | Chosen; `RegisterSearch` lists the four reductions |

One reduction, which places a put that nobody read just before the next put, is unsound if a failed
compare-and-set says only "not equal": that put may be what made it fail. So the API returns the
value found, which makes a failure a read. The test compares the search with an enumeration of all
orders on 30,000 perturbed histories. On real machines it rejected a mutant's history, see below.

## The retained-voter case on real files

The question is whether the simulated disk leaves what a real one leaves.

| Option | Outcome |
|---|---|
| Kill a real server at its Nth storage call | Threads make each run's indexes and call order differ, so states compare only in the abstract |
| Replay the simulator's storage calls on real files | The library never touches a real file |
| **Run the scenario itself in a child process, with B's calls made on both disks** | Chosen. B sees the real results, the simulated disk names the crash point, and the comparison is exact |

The child stops before a call and gets SIGKILL. All 51 points gave equal bytes and equal recovered
states: 31 with the old voters, 10 with the joint and 10 with the new ones. This tests the `process`
disk model only. A kill cannot show what a power loss keeps, and crashes in recovery are not swept.

## A power loss that lost nothing

`ack-before-log-sync` reports a batch durable and then syncs it. The first attempt capped the virtual
disks at 100 operations a second, to keep the nodes inside that sync, and cut the power to all three
nodes three times. `validate` passed, and so did the clients' history.

The traces showed that this was no miss: in all 9 recoveries the log reached the last durability
notice. These machines emulate a power loss by killing the processes and then dropping unsynced data.
The likely cause is that a process inside `fdatasync` finishes the call before it dies, which leaves
a window of microseconds however slow the disk is.

The second attempt preloaded a library that sleeps 50 ms before each sync, like a disk that has not
begun the write. Then 5 of 9 recoveries ended 7 to 17 entries below their last notice. `validate`
reported the loss, the client check rejected the history, and the unpatched library passed both under
the same delay. The traces were on a memory file system in both attempts, so they lost only the
recorder's last 50 ms.

## Throughput

The figures are in `docs/raft-server.md`. One client waits 8.9 ms for a write, and 256 wait 15 ms, so
closed-loop throughput there is bound by round trips; no run saturated the service, and it was not
tuned. Two of the three runs with 256 clients had 99 and 42 writes without a response although no
fault was injected. The client gives up after 1 s. In a repeat on one machine, all 24 such writes
began in the first two seconds, while 256 clients connect and their code is still interpreted.

## Races on real threads

None was found. Beside the runs above, six nodes shared 4 cores for 130 s with 150 ms election
timeouts and a snapshot every 300 entries. They went through 23 kills, random pauses, 39 voter
changes, 27 elections and 76 installs; no node failed, and the history and the trace passed.
