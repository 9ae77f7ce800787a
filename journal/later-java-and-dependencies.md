# Java 25's thread APIs, and common dependencies

## Thread APIs

Targets run on Java 17's `java.util.concurrent`, so later methods failed to link. The running JDK's classes were rejected
before, because schedules then differ between JDKs (thread-scheduler.md). The additions are small, so they are written as plain
Java in the package `backport` and merged into the copies at load time. A virtual thread is an ordinary simulated thread with a flag.

Libraries test for virtual threads by reflection. `Thread.class` was already the simulated class, but
`Class.forName("java.lang.Thread$Builder")` was the real one, or missing on 17. Lookups by name are now mapped too.

`ThreadApiTest` links every public method and constructor. Of 1,821 on JDK 25, 57 are escapes. It found two unexpected ones:
`DelayQueue.remove()` has had another descriptor since Java 21, and `CompletionStage.thenApplyAsync` was refused even with
simulated threads. `ForkJoinPool.schedule` stays an escape: on a separate timer pool, its shutdown would differ from the real one.

## Gaps

A missing method is a `LinkageError`, but a missing interface is a `ClassCastException`, and a missing override an
`UnsupportedOperationException`. Treating every failed cast of a simulated class as a gap would hide real bugs. For copies of JDK
classes, `SandboxGaps` therefore repeats the cast with the original classes.

## Dependencies

| Option for Logback and Log4j 2 | Why not |
|---|---|
| Rewritten and shared | Their locks become simulated ones, which parallel runs share |
| Isolated | Each start would parse the configuration, and a file appender would add crash points |
| Exempted, with a built-in test configuration | Chosen. Both frameworks prefer a test configuration to the library's own |

Log4j's direct encoders let one run flush another's text, which the test showed on JDK 25; they are switched off. Netty and Kotlin
coroutines keep pools and threads in static fields, so they are isolated. The tests passed at once, but 150 incarnations on JDK 25
grew the process by 355 MiB: there Netty allocates with `malloc`, and a killed node frees nothing. Netty now sees Java 17 on every JDK.
A longer trial then failed after 600 to 900 incarnations on both JDKs, because Netty's shared count of direct memory only rose. That count is switched off.

## Why JDK 17 costs more

A Ratis campaign took 3,020 CPU seconds on JDK 17 with 22 cores, and 780 on JDK 25 with 10. On three cores, a campaign of 16 runs takes 278
against 182 s, with 4.2 million context switches against 140,000: 24 microseconds for each additional switch. A quarter of them move to another
core. The prototype had measured 5 microseconds on one pinned core and 27 with idle cores, so many mostly idle cores should widen the gap. The 22-core figure was not repeated.

Nothing was changed. Java 17 cannot pin a thread without native code, and spinning costs as much as the slice that it waits for. In a
profile on JDK 25, no hook has more than 3% of the samples.
