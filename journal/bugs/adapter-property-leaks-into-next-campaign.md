# A system property that one adapter set reached other targets

- State: fixed
- Found by: an independent model tester
- Test: `JdkLeakTest.propertyThatAnAdapterSetsReachesOnlyItsOwnNodes`

## Symptom

On a worker, a faulty server passed with the property of an earlier campaign's adapter. In a merge gate, the old adapter's value hid the regression.

## Cause

Outside a node, a target changed the JVM's properties, which were the defaults of every node.

## Fix

Each loaded target has its own properties. A change still reaches the JVM, for the JDK and unmodified classes, but rewritten code and a finding's replay read the JVM's original value.
