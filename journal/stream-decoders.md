# Decoding a server's streams

## Problem

With its own sockets a target had at most the level `VOTERS`, so `durable-entry-lost`, `double-vote` and `wrong-recovered-vote` were off.
Ratis's real gRPC ran only through a patch of the example adapter.

## The decoder

| Choice | Alternative | Why |
|---|---|---|
| One decoder for each end | One for each connection | No object crosses two processes or builds. Each byte is parsed twice |
| A message is received with the first byte of the write that completed it | Offsets from the decoder | The decoder returns only messages. An early receipt releases a promise early, so it cannot blame a correct node |
| Connections wait for the recovery | A hook in the adapter | Ratis starts its transport before its start returns, and has no hook for outgoing calls. So no message is seen during a recovery |

## Ratis

The target `ratis` replaces two builders of gRPC, and Netty's allocator, by classes of the same name. A class loader has one class of each name.

| Option | Result |
|---|---|
| A setting, with the stand-in deleted | Half of the runs would cost about 2.5 times as much, by the prototype's figure, and lose the filters of messages |
| A setting, with a relocated copy of gRPC's transport and of Netty | It ties the adapter to one release of them, and makes every run of `ratis` a run with sockets |
| A second bundle of the same classes, `ratis-grpc` | Chosen |

150 generated runs without probes had no error. They showed the known bugs that need `MESSAGES`, such as R2 and a lost acknowledged entry.
I read four of their stalls: two have the log of R20 and R40, and one the stacks of R23. The fourth is a clean stop that never ends after a full disk. I did not
find its cause, nor that of two stalls in which a needed voter is closed or not ready.
A stall's diagnosis first said "the leader sends nothing", because it knew only packets.
