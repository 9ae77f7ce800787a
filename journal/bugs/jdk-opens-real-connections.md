# A run opened real TCP connections through the JDK

- State: fixed
- Found by: an independent model tester
- Test: `JdkLeakTest.reportsEscape`

## Symptom

A DOCTYPE with an HTTP URL, and a `jar:http:` URL, reached a real listener, and the run passed.

## Cause

Escapes were a list of calls, and only a URL's outer protocol was checked.

## Fix

A call into a part of the JDK that is not listed as safe is an escape, and `scan` shows it. So are a remote `jar:` URL and a JNDI name or provider that names a service.
Each XML parser of the JDK is created with access to hosts disabled, and its refusal is an escape, even if the library catches it. A resolver that supplies a stream still works.

The first list of safe packages lacked Flight Recorder's listeners, which Netty registers. Refusing files too was undone, since the JDK then refuses a DTD in the target's own jar.
A DTD that is missing on the real disk is an escape.
