# A serialized collection cannot be read outside the simulator

- State: limit
- Found by: a review of the documentation
- Test: `RealJvmComparisonTest.differsFromRealJvmAsDocumented`, with `serializeHashMap`

## Symptom

Java serialization writes the class of a hashed collection as `simulated.java.util...`, so a real JVM cannot read such a file of an
exported disk.

Other differences have no test. Hash order and error messages are those of Java 17, a full disk counts bytes and not blocks, and `/tmp`
exists only if the adapter creates it. [Rare calls](remaining-jdk-differences.md) differ too.

## Cause

The sandbox replaces those collections with renamed copies, to make their order deterministic.

## Fix

None. No verdict depends on it, because every node reads those names. A `writeReplace` gives the right class, but deserialization then creates real tables. Their order with
enum keys differs between JVMs, so findings would stop replaying. Two ways to get the copies back were tried in a prototype, and both corrupt data:

- `resolveObject` converts the table too late for a cycle, so the reference inside the table keeps the unconverted one.
- `readClassDescriptor` also replaces the superclass of `LinkedHashMap`, which was then read as empty.

Renaming in `writeClassDescriptor` would write `HashMap` twice, because each copy extends the real class.

A jar of reader classes beside the exported disk was rejected by argument. A real JVM skips the data of a superclass that its own hierarchy lacks,
so a library's subclass of `HashMap` would still be read as empty, whatever the class path holds.
