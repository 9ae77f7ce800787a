# A ZooKeeper violation from JDK 25 passed on JDK 17

- State: fixed
- Found by: an independent model tester
- Test: `RunIndependenceTest.listedPropertiesDoNotDependOnTheJvm`

## Symptom

Two of 35 findings had another digest on the other JDK.

## Cause

ZooKeeper loops over the system properties, with preemption points. A node listed all but some prefixes, and on JDK 17 the checker's JNA sets `jnidispatch.path`.

## Fix

A node lists a fixed set of names, the library's `-D` options, which a finding records, and the names that its target has set. Any other property can still be looked up.
Under JUnit, a node also lists those that the test or its build tool has set without an option.
Outside a node, where nothing is preempted, all are listed: a configuration library may substitute any of them in its static initializer.
