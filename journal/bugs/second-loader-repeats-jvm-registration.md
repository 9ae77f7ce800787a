# A workload that registers an MBean or a URL handler factory does not load

- State: fixed
- Found by: an independent model tester
- Test: `WorkloadIT.passesWorkloadWithJvmWideRegistrations`

## Symptom

A static initializer calls `registerMBean`, `setURLStreamHandlerFactory` or `setSerialFilterFactory`. The target does not load. It passes with 0.3.0.

## Cause

The reference instance's class loader, from 894f4a9e, runs the initializer again.

## Fix

Outside a node's task, each class loader has its own `MBeanServer`. For the URL handler factory, the deserialization filter and the filter
factory, the JVM gets one dispatcher, which calls what the running incarnation or its loader has registered.
[Rarer factories](second-loader-repeats-rare-factory.md) are not covered.

Two options were rejected. Removing the loader would bring back a false pass. Skipping the second registration would run one loader's
filter on the other's classes, which it could reject.
