# The duration of `mvn verify`

## Problem

The goal was 12 minutes on 4 cores, with no check dropped. A fresh clone took 22.2 minutes and 42 CPU minutes, so half of the cores
were idle. Modules were built one after the other, and the command's tests had one fork for every six cores.

## Each change

One trial each, on four pinned cores of a busy machine.

| Change | Measured on | Before | After |
|---|---|---|---|
| Parallel modules, and four forks for the command's tests | `mvn verify` | 22.2 minutes | 11.9 minutes, with 97% of the cores busy |
| **Test JVMs with the serial collector and less inlining** | `mvn package` | 10.4 CPU minutes | 6.4 |
| Test JVMs with the serial collector and C1 alone (rejected) | `mvn package` | 10.4 CPU minutes | 5.5 |

C1 alone was rejected, because the same options run the large bounded searches, and because users' campaigns run under C2.

Not measured alone: Maven's own JVM has C1 alone, and the executor of the test with 80 MB snapshots has C2.

With all of them, an idle machine took 8.7 minutes. The same four cores of a busy machine took 17.3.

The default fork count is fixed. A count for each core would need 2 GiB a core, which many laptops lack.

## A profile for long tests

The suite then grew to 12 to 15 minutes on 32 cores, against a goal of 10 minutes on 4. On a busy machine the command's tests took 2,600 s of 3,900, and
twenty classes took two thirds of that. They run whole campaigns or fleets, so no option shortens them.

Classes of about a minute or more now have the tag `long`. `mvn verify -Plong` runs them, as a job of its own in `.ci/run`, where they no longer wait for the unit
tests. A test that is selected by its name runs with any tag, because an exclusion would otherwise read as a pass.
