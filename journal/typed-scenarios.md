# Typed scenarios and checked settings

## Steps and settings as longs

Every step was an action with a list of longs, and every setting an enum with a long. A duration, an
enum ordinal, a node mask and a count were interchangeable at compile time, and the generator passed
`random.nextInt(2)` for a boolean.

Options for steps:

- A visitor gives an exhaustive dispatch on Java 17, but costs a method in each of 20 records.
- A parser and formatter in each record repeats the parameter table that the docs and the schema
  are generated from.
- Chosen: sealed records, and one `Action` constant for each that lists its parameters in component
  order. Reflection on the components builds and prints a step; a test round-trips every action.
  The runner dispatches with `instanceof` and throws for a step without a case. Records cannot
  inherit `toString`, so the YAML text is `format()`.

Settings became constants of `Setting<T>`. Campaign options stayed an enum of longs with typed
accessors, because ledgers store them as a map from name to long. `FaultEffect` is stored in ledgers
too, so it keeps its stored form through a small record. The three `raft` campaign digests did not
change. That needed the profile's hash to be computed from the old longs for one commit, because the
digest covers each run's seed.

## What was fitted to our library

`nextInt(4)` chose the executor to stall, and our library has three. The simulator already wrapped
the number around, so a library with five executors never had the last two stalled alone. The draw
is now 1 to 100. Declaring an executor count in the adapter was rejected: it is one more thing to get
wrong, and the count can change between starts.

An armed crash was drawn from the next 8 calls of a recovery, or the chunk count plus 8 of an
install. The bound now doubles with a probability of one in four, repeatedly. By calculation, 86% of
the draws still fall within the old bound. The effect on detection time was not measured.

## Invalid settings

Library settings were text, parsed by each adapter inside the run, where an exception is the
library's failure. Types are a second, optional method of `Target`, so that an adapter of the
release still links. Inferring an integer type from an adapter's choices was rejected, because such
an adapter may also accept `auto` or `4k`. Instead a value without a type is tried in one fault-free
run, against the same run with the defaults.

Twenty campaigns of 4 to 100 runs with settings at the ends of their ranges found two false alarms
that types do not prevent:

- Values of 1 MiB in chunks of 64 bytes were `no-progress` on MicroRaft and Kafka. The liveness bound
  counted `snapshot.bytes` (2 KB), not the values that the snapshot held. The bound now counts them.
- Kafka with a linger time of 2^31 ms was `no-progress`; 5 s passed. The adapter refuses more than
  ten election timeouts.

## Merge keys

`<<` is resolved where a mapping's keys are normalized, not by the YAML library's option, so that an
own key overrides a merged one in another spelling, and a duplicate own key is still an error.
