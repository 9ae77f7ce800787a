# What stopped a night

A stress test of 0.4.0 recorded every exchange outside the product while processes were killed, paused and cut off. It found no lost
or twice-counted result, but four ways to lose a night. Figures here are single runs on 4 shared cores unless stated.

## A JVM for each set of options

A library may read system properties, and the JDK reads some only once, so the `-D` options of `check` must be those of the JVM.
In 0.4.0 a worker with other options refused the task, which set off [a loop](bugs/worker-fault-hangs-coordinators.md), and one fleet
could serve only one set of options.

| Option | Verdict |
|---|---|
| Give the properties only to the sandbox | The JDK and `unmodifiedClasses` would not see them, so a fleet would differ from one process |
| Keep one JVM for each set, side by side | A heap cannot shrink on request, and two heaps of 60% do not fit a worker |
| One JVM, replaced when the options change | Chosen |

A new JVM's first task takes 12 s, and a warm one's 1.5 s. Equal shares would make a lone worker alternate between two campaigns, and
pay that for every task. So a worker that has changed its options pins them for a minute, and gets other ones only if it would be idle.
A worker gets one set of options in a cycle. A fleet whose campaigns all have the same options is scheduled as before.

## A cycle that does not end

The loop held the ledger's lock, and the Kubernetes probe only opens the port, so nothing restarted a coordinator. A watchdog now ends the
process after 60 checks, a second apart, without the end of a cycle. It counts checks and not time, so a paused process survives.
It could not have cured that loop, which each restart entered again. It turns a silent hang into a stack trace and a restart count.

## Stalled tasks

A frozen machine and a hanging run look the same from one worker, so a second worker has to decide.

| Option | Verdict |
|---|---|
| The worker watches its JVM's CPU time | Finds a stopped process, but not one that swaps, or spins on a sick disk |
| Repeat every old task on idle workers, as MapReduce does | A healthy Shrink task takes minutes. And during a night no worker is idle, while a frozen merge blocks everything |
| Queue a task again once it has made no progress for 20 s, and keep its lease | Chosen |

The repetition takes its turn by task id, so the task that blocks a campaign's prefix goes first. The ledger already accepted the first result
of any attempt, so nothing new is needed to count it once. The loser is cancelled, and its worker kills a JVM that ignores that for 10 s,
which also cures the frozen worker. The time of loading counts as no progress: a JVM that froze before its first run had reported nothing.

Two cases do not let both attempts run. A listed search task under a time limit keeps its bound on the runs, since a full
repetition could outlast the limit by minutes; its first attempt is cancelled. After the limit, the first attempt has been told to stop, so its
result would be displaced anyway. It fails after 20 s, and the next worker gets 75 s. A run that really hangs now delays the verdict by
95 s and a start, instead of 75 s. A worker that cannot even fail the attempt, because its next JVM hangs at the start, is bypassed 20 s later.
A machine that is slow but makes progress is not detected.

With one of two executors stopped, a campaign of 2,000 runs had stood for 600 s, and now passed 68 s after the stop. One with a limit of
25 s had ended as `error` 102 s after the stop, and now passed after 26 s.

## Overload

With commits of 2 s, an exchange took longer than its timeout, and [nearly all work was thrown away](bugs/slow-store-collapses-fleet.md).

| Option | Verdict |
|---|---|
| A longer timeout | Every failover to another coordinator would wait as long, and a slower store would exceed it again |
| Only extend the timeout after failures | The first success resets it, so about every other exchange is still lost |
| Answer 202 after 3 s, and let the same request collect the answer | Chosen. A dead coordinator is still noticed in 5 s |

Three more feedback loops could turn slowness into a stop. I found them by reading, and closed them:

- A heartbeat that waits in a coordinator's queue let its worker expire. Coordinators now share the longest delay, and add twice that to the 15 s.
- Abandoned requests stayed in the queue. A worker's newer request now replaces its older one.
- Uploads and submissions could take all eight connections, or queue for the lock before a cycle. They now get six, and one place at the lock.

1,000 synthetic workers with tasks of 10 s, two coordinators and PostgreSQL, in 20 s of steady state. Without a delay they get about 2,000 acknowledgements.

| Delay of a commit | Acknowledgements before | After | Failed exchanges before | After |
|---|---|---|---|---|
| 1 s | Not measured | 1,613 | Not measured | 0 |
| 2 s | 47 | 907 | 3,439 | 0 |
| 5 s | Not measured | 952 | Not measured | 0 |

Results come in waves at 5 s, so that window flatters it: workers were idle for 70% of it, against 56% at 2 s.
A worker still waits for four commits between two tasks. Only leasing ahead would remove that.

10,000 synthetic workers offered 1,000 results a second, on four cores that other tests shared. They had reached 828 when commits were
delayed by 2 s. For that minute the fleet stored 171 to 347 a second, and `/health` reported waits of 10 and 21 s. In the 30 s after it, it stored 429 to 983.
Of 58,142 answered results 513 were duplicates. 6,155 exchanges failed; I did not check how many did so during the start.

`/health` says `degraded` with status 200. With 503, the readiness probes of the shipped manifests would remove every coordinator at once,
which is the collapse again. It also no longer queries the database, where it had waited 12 s behind a reader of `ledger.db` and then answered `ok`.

## An executor's memory

Full-size Ratis took a process with a heap of 2,400 MiB to 5.8 GiB, and a worker has 4 GiB. The kernel would kill the whole container.
Mapped files are direct buffers, which the JVM collects only once they are as large as the heap.

`-XX:MaxDirectMemorySize=512m` had kept that campaign at 2.5 GiB, at the same speed. I did not choose it: a run whose live buffers exceed it
becomes an `error`, and it bounds no native library. Instead, growing buffers cause a collection, and the worker kills a JVM whose resident memory,
with that of its replay JVMs, exceeds a limit. The library never sees a failed allocation, so the limit cannot cause a finding.

`check examples/full-size.yaml --target ratis --seed 4102 --runs 2000 --threads 1` with `-Xmx2400m`, one run each on a busy machine:

| Version | Peak anonymous memory | Completed runs |
|---|---|---|
| 0.4.0 | 5,009 MiB, where I stopped it | 64 |
| With collections | 3,951 MiB, and still growing | 120 |
| Also `MALLOC_ARENA_MAX=1` | 2,906 MiB, flat for the last three minutes | 88 |

I had expected the collections to be enough. The remaining 1.2 GB was in glibc's arenas: 190 threads spread their buffers over them, and each
keeps its peak. An executor now gets one arena for each of its threads. A local `check` gets only the collections.
The runs had different shares of a core, so they say nothing about speed. A worker of 0.4.0 reached only 2,667 MiB in seven minutes of that campaign.

## An independent test

A model that had not written this code read it, and then recorded the exchanges of three workers on SQLite under 13 faults: kills, pauses, lost responses,
frozen executors and truncated jars. No result was lost or stored twice, and 1,000 runs had the digest of one process. A coordinator whose cycle a debugger
held inside its transaction exited with status 3 after 61 s. The faults found nothing; reading found six bugs. Four of them came from one new state, a task with
two live attempts, or from a response that reaches its worker by a longer path.
