# An XInclude read the real disk

- State: fixed
- Found by: a model review of the known limits
- Test: `JdkLeakTest.includesFileOfTheSimulatedDisk`, `readsExternalTypeFromTheSimulatedDisk`, `documentIncludesNothingFromTheRealDisk`, `includeFromAHostIsAnEscapeOnlyInANode`

## Symptom

A document that includes a file of the simulated disk failed to parse, or got its fallback, so a correct server was blamed. It could include a file of the real disk, or one of a real host.

## Cause

The JDK opens a reference with its own URL handlers. [The earlier fix](xml-parser-reads-the-real-disk.md) saw only a `FileNotFoundException` that reached the target, and an XInclude swallows that.

## Fix

When a target first uses the JDK's XML classes, `XmlReferenceHandler` wraps the JVM's handlers of `file`, `ftp`, `http` and `https`. For those classes in a target, it opens the node's file, and a host is an escape.
A missing file is an escape too, unless an XInclude names it. Every other caller gets the JDK's connection.

An entity resolver was rejected by argument: each API has its own, a target replaces it, and the JDK skips the target's access restrictions for what a resolver returns.
