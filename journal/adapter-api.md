# The shape of the adapter API

## Problem

Four interfaces had 49 methods, and nothing showed which three a first adapter needs. The 24 capabilities mixed operations,
faults and promises. The public packages also held classes that only the checker uses, such as `WorkloadDriver`. A server that
owns its sockets still had to implement `receiveMessage`.

## Options

| Option | Result |
|---|---|
| Interfaces that a node implements only if it has the feature | Every existing `@Override` stops compiling. The gain would be to infer capabilities from the type, but scenarios are generated before any node exists. Rejected |
| All declarations in one record | Breaks every adapter, or needs a default that builds the record from the old methods, which is code only for old programs. Several declarations also take arguments. Rejected |
| A small core that inherits its optional parts | Chosen |

`Target` keeps three methods and extends `TargetDeclarations`. `TargetNode` keeps four, and extends the interfaces of the package
`optional`. `NodeEnvironment` extends `ProcessEnvironment`, which is what a process without a replica could be given.
The JVM resolves a method in a superinterface, so bundles of 0.4.0 link unchanged, and no bundled adapter needed an edit.

`receiveMessage` now has a default, which throws `AbstractMethodError`. An ordinary exception would be reported as a failure of
the library; a linkage error is an error of the run.

The read-back stays a call of `NodeObserver`. It is a report, so there is nothing for an adapter to implement.

`KeyValueStateMachine` reaches the workload through `AttachedState`, so `WorkloadDriver` moved into the simulator.
