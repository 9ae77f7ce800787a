# Real sizes and progress under load

Two reported bugs were out of reach: a record limit of 10 MiB in recovery (values stopped at 2,500 bytes), and a leader that
compacts past the snapshot that it sends (nodes only had to catch up in an idle cluster).

## Drawing sizes

Options: more values in each setting's list (large runs then cost most of the CPU); a Pareto draw (it almost never reaches a
limit, the one size that exceeds every threshold); candidates from limits, boundaries and a log-uniform draw, accepted with
probability `d / (d + value)`. I chose the last. The values of `d` are estimates, checked only in sum: with every run enlarged, 1,500
runs took 84 CPU seconds against 57.

Wrong guess: that reaching the limit once in about 4,000 runs would do. With `d` = 1 MB, a fifth of the candidates at the limit (a third of
them one byte over, so refused) and the usual other steps, 3 of 10 seeds found the record limit within 330 s. I then made runs
over 1 MiB short (a script with one 16 MiB command takes about 0.25 s), raised `d` to 4 MB and the limit's share to 30%. These changes
were measured only together; `benchmarks/RESULTS.md` has the result.

Before those changes, `benchmarks/detection --variants recovered-state,no-sizes --seeds 3 --cap 100` on 58 mutants gave geometric means of 7.06
search seconds with sizes and load and 6.69 without, on one-core virtual machines of differing speed. I did not repeat it after them.

Constants come from the bytecode through the target's class loader. Wrapping the target instead would have hidden its class from
callers that ask for its loader, and a new parameter of `ScenarioFactory` would let two callers expand one seed differently.

## The rule under load

A closed loop of writes keeps a slow disk behind for ever, so the writer pauses for four times each write's latency. The bound is 8
installs and not 1, because pauses begun earlier may interrupt a transfer, and because a library may keep its log only after a
transfer has failed (`mutants/legal/log-kept-from-third-transfer.patch`).

The first 600 runs under load gave 5 violations in the good library, and the library was wrong. It kept the log during a transfer,
but released it at the install, before the peer had the entries appended meanwhile. It now keeps them while the peer answers and its
lag stays under twice the lag at the install. `catchUpTimeoutMillis` of three election timeouts legally abandons a voter change during a slow
transfer, so a target names the settings that its claim needs.

A script in which a chunk takes three heartbeat intervals showed a second defect: the sender repeated the chunk after every two, and the copies
queued up without bound. The interval now doubles with each repetition, and follows the last round trip otherwise.

## Snapshots of 2.3 GB

Sharing equal pages leaves one copy of each different snapshot: 10.9 GiB for three voters. A padding that describes itself would be
simplest to compress, but stored snapshots of the service hold the present padding. So the simulator indexes the first word of each 64 KiB of each captured
snapshot's padding, and the disk compares each full page with what should follow, and keeps only the bytes that differ, such as the library's
checksums. Three runs of five voters took 660 MB in a 1 GiB heap.

## The user's state machine

A second interface for adapters would have needed a change in each. The workload instead sits behind `KeyValueStateMachine`, so
every adapter runs it. The first version fed the replay after a node's apply returned; a crash inside `applyCommand`, after the
checkpoint, then left a state at an index that the replay lacked: 10 false alarms in 1,000 runs. The replay now gets the command first.

## Other libraries

A command of 8 MiB showed K21 in Kafka. The guess from its bytecode, that the total read matters and not one record, held: nine
commands of 1 MB violate in 16 of 16 runs, and eight in none. Under load, 59 of 150 Kafka runs without crashes end in K20, and MicroRaft shows M12, so
neither declares `PROGRESS_UNDER_LOAD`.
