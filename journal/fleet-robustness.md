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
