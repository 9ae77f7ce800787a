# A finding had another trace on another JDK if a message held a float

- State: fixed
- Found by: an independent model tester
- Test: `JdkLeakTest.numberHasTheSameDigitsOnEveryJdk`

## Symptom

A server whose requests hold a `float` as text had different digests on JDK 17 and 25.

## Cause

Java 19 changed the digits of some numbers, such as `2.14748365E9` to `2.1474836E9`.

## Fix

Before Java 19, every conversion to a string uses one buffer for each thread. On a simulation's threads, `PortableDigits` replaces it with a subclass that gives the digits of Java 19.
Of 510,490 random and extreme numbers, 85,938 had other texts on JDK 17 than on 25, and now none has. On JDK 17, a conversion of more than six digits takes about 20 µs.
A format such as `%.20f`, which asks for more digits than the number has, still gets those of the running JDK.

Redirecting a target's own conversions was tried and undone. Those inside the JDK, as by `String.format`, kept their digits, so one value had two texts in a run, and correct code was blamed.
