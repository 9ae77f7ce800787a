# A workload that sets a factory for sockets, content handlers or JNDI does not load

- State: fixed
- Found by: a code review
- Test: `FactoryRegistrationTest`

## Symptom

A static initializer calls `URLConnection.setContentHandlerFactory`, and the target does not load: "factory already defined".
The JDK also accepts its socket factories and the builders of `NamingManager` only once. Those were not run.

## Cause

The reference instance's class loader [runs the initializer again](second-loader-repeats-jvm-registration.md).

## Fix

`FactoryCalls` gives the JDK one dispatcher for content handlers, and one for each builder of `NamingManager`.
The four socket factories are ignored: a target opens no real socket, and a worker's own connections must not use its factory.
