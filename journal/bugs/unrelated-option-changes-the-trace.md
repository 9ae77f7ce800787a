# An unrelated `-D` option changed ZooKeeper's trace

- State: fixed
- Found by: a model review of the known limits
- Test: `RunIndependenceTest.unrelatedPropertyAddsNoPreemptionPoint`

## Symptom

A run of ZooKeeper had another digest in a JVM with a `-D` option that ZooKeeper does not read.

## Cause

ZooKeeper iterates over the system properties, and passes a preemption point for each name. One more name shifts the later switches.

## Fix

A loop over the properties has only the preemption points of [its longest iteration](listing-of-properties-hides-races.md).

Listing only the options whose names are in the target's jars was rejected by argument: a library that composes its names would silently lose its configuration.
