# A result must not depend on the process

## Problem

One of three executions of `check --target ratis --runs 300 --seed 1575347470` made 7,904 recoveries instead of 7,905, with equal traces.

## Search

The first guess was a race between the planner and the readers of the coverage table. Reading it ruled that out. Equal traces with
one more recovery meant a missed reuse, and reuse compares the bytes of disks, which no trace contains.

Ratis writes `raft-meta` with `Properties.store`, and that calls `new Date()` inside the JDK. Two equal states differ if a real
second ends between their writes. To make this frequent, a harness switched the JVM's default zone between UTC and GMT every 3 ms.
It executed each run twice: on three threads, and then in reverse order in a fresh class loader. It compared traces, result digests,
probe counts and coverage sites. Release 0.2.0 differed in 1 of 40 Ratis runs (104 against 107 recoveries, with equal traces); the fix in none.

## Siblings

| Source | Found by | Fix |
|---|---|---|
| SLF4J catches the error that unwinds a killed platform thread in `toString`. The thread went on, and advanced the node's preemption counters. A continuation never does | The harness: 1 of 20 SOFAJRaft runs had another trace on JDK 17 than on 25 | No policy and no coverage during unwinding |
| Pooled platform threads had no context class loader, so a logger read the checker's configuration | The logs of that run | They take the simulation's |
| Coverage sites below a shared static initializer counted for the first run only | Reading | Not recorded |
| SLF4J and Log4j give a parallel run other log levels while they initialize | A test with three parallel runs, for Log4j | That method is synchronized |
| A logger's recursion guard is a real `ThreadLocal`, which a killed continuation leaves set | Reading | Logback and Log4j get simulated ones |
| `Properties.store` sorts entries only from JDK 18 on; `String.format` reads the host's locale | Reading | Replaced |

After the fixes, 200 generated runs with chosen faults ran on each of the six targets: in order on JDK 25, and in reverse order on
JDK 17 with another locale and zone. All 1,200 traces and sets of coverage sites were equal. A Ratis campaign of 16 runs had one digest on both JDKs.

## System properties and other state of the JDK

`System.setProperty` also set the JVM's property, and `getProperties`, `Locale.setDefault`, `TimeZone.setDefault` and `System.setOut` were
not intercepted. `RunIndependenceTest` failed on that version. This state now belongs to the incarnation (`JdkGlobals`).

| Option | Result |
|---|---|
| Never set the JVM's property | Rejected: an adapter could not configure a shared dependency or the JDK |
| Set it only outside a node | Chosen. A constructor and a shared initializer run once, and their static fields are shared too |
| Let a shared initializer read the property of the node that triggers it | Rejected: the first run would configure all others |
| Give that initializer the default silently | Rejected: the adapter's setting would be ignored. It is an escape that names the property |

The test also showed that a class with only constants, such as `static final int SIZE = Integer.getInteger(...)`, counted as immutable and was
shared. An initializer that reads or sets this state now runs in each incarnation.

## Left alone

A dependency that draws random numbers when it initializes lazily is only detected, by the repeated runs.
