# The design of the key-value service

## Problem

The simulator shows that the library is correct on a simulated disk and executors. A service on real
threads, files and sockets shows that the library is real, and yields the imperfect traces that
`validate` must accept. It must not add ways to lose data. Options without numbers were compared by
reasoning.

## When to format a node

Raft is unsafe if a wiped voter comes back as a fresh one.

| Option | Outcome |
|---|---|
| Format any empty directory | The wiped voter elects a leader that lacks saved entries |
| A `--bootstrap` flag on the server | The flag stays in the service file, and then acts like the first option |
| **Format only when the cluster is created, with a new peer key** | Chosen. The server has no code that formats. A second `cluster init` makes another cluster, whose nodes cannot connect to the first |

An added node needs no format: it starts like one that lost its disk. `LostDiskIT` runs the dangerous
case: A and B save a write, B is wiped, and B and C must then elect nobody.

## How much of the adapter to reuse

The first plan was to implement `NodeEnvironment` and call `TargetNode`. That interface hides what a
client needs: why a request failed, who leads, and what a compare-and-set found. So the service calls
`RaftNode`, and reuses the parts that give a trace its meaning: `ObservingListener`,
`TraceConversions` and `KeyValueStateMachine`. A read takes its value and its state digest in one
task of the apply thread; taken later, the digest could be newer than the value.

## Redirect or forward

curl and the JDK's client drop the token when a redirect changes the host or port, so a follower
forwards. A header names the leader, and the load client uses it to skip the extra hop.

## Ids and incarnations

Message and call ids were to be node, incarnation and counter. A node that loses its trace with its
disk would repeat them, so each incarnation counts from a random 62-bit number. The incarnation
number is kept with the data and with the trace, and a difference sets the `Started` event's disk
origin. Reading it from the trace instead would parse the whole file at each start: 80 MB after
158 s of load.

## Memory

The library keeps its retained log in memory, and by default takes a snapshot every 100,000 entries:
6 GiB of the largest values. The service also takes one after 64 MiB of commands, and refuses puts
when its last snapshot exceeds 1/16 of the heap. With 512 MiB heaps, three nodes took 9,600
overwrites of 64 KiB. Of 6,400 new keys they then took 677 and refused the rest, and none crashed.

## What the tests found

The HTTP fuzz test closes its sending half after each request. Netty then closed the connection
before the response was ready, so a write took effect unanswered. The service now allows half-closure.
