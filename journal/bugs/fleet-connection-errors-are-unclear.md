# Two messages about a fleet's connections named no cause

- State: fixed
- Found by: an independent model tester
- Test: `CoordinatorClientTest.suggestsHttpsIfPlainRequestGetsTlsAlert`, `LedgerExceptionTest`

## Symptom

`--coordinator http://...` on a TLS port printed the state of the JDK's HTTP parser. At a normal start, followers logged "a coordinator did not answer: null".

## Cause

Both messages quoted an exception of the JDK. The first had read a TLS alert as a status line, and the second has no message.

## Fix

The first suggests `https://`, and the second names the exception's class.
