# A workload that sets a factory for sockets, content handlers or JNDI does not load

- State: open
- Found by: a code review
- Test: `known-bugs/second-loader-repeats-rare-factory/repro`

## Symptom

A static initializer calls `URLConnection.setContentHandlerFactory`, and the target does not load: "factory already defined".
The JDK also accepts its socket factories and the builders of `NamingManager` only once. Those were not run.

## Cause

The reference instance's class loader [runs the initializer again](second-loader-repeats-jvm-registration.md).

## Fix

None. Each of these needs its own dispatcher, like the URL handler factory. Removing the loader would replace this error with a false pass.
