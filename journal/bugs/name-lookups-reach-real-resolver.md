# Some name lookups reach the host's resolver without an escape

- State: fixed
- Found by: a prototype of simulated TCP
- Test: `NameLookupTest`

## Symptom

`new InetSocketAddress(name, port)`, `getHostName`, `getCanonicalHostName`, `isReachable`, `URL.equals`, `URL.hashCode` and most of
`NetworkInterface` used the real host. A trace could depend on DNS.

## Cause

Only the static methods of `InetAddress` were in the tables, and only with that class as their owner.

## Fix

`NameCalls` answers every lookup. The calls that send something are escapes.

| Answer for an unknown name | Result |
|---|---|
| An escape, as for `getByName` before | A library that uses an `InetSocketAddress` as a node's id worked in 0.4.0, and would become an error |
| `UnknownHostException` | A library that retries the lookup stalls, which is a false alarm |
| An address computed from the name | Chosen: the names in a production configuration resolve too |

The JDK's collections call `URL.equals` themselves, so no rewriting of call sites can cover it. A URL with a host gets a handler with the simulated
resolver at its construction instead. A resolver for the whole JVM was rejected: it needs Java 18, and a worker must still find its coordinator.

Classes in `unmodifiedClasses`, and a URL that the JDK itself creates or deserializes, keep the real resolver.
