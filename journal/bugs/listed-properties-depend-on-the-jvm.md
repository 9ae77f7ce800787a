# A run that lists the system properties depended on the JVM

- State: fixed
- Found by: one campaign on ZooKeeper, on a fleet with JDK 25 and in one process with JDK 17
- Test: `RunIndependenceTest.listedPropertiesDoNotDependOnTheJvm`

## Symptom

One seed had 12,594 events on a worker, 11,540 in a replay on JDK 25, and 10,191 on JDK 17. The two campaigns had different digests.

## Cause

ZooKeeper's `ProviderRegistry` loops over all system properties, and each iteration has preemption points. A node saw those of the real JVM,
whose number differs between JDKs and commands. I first suspected the new preemption points and the discarded log.

## Fix

Of the properties of the JVM and the checker, a node lists only a fixed set. It can still look up the others.
