# A killed child JVM removed a finding

- State: fixed
- Found by: an independent model tester
- Test: `CheckedInputsIT.aKilledChildJvmIsReplaced`, `BaselineChainIT.noFailedTaskRemovesAFinding`

## Symptom

One kill of the JVM that confirms findings gave `error: 0 findings`, locally and on a fleet. The repeated gate then passed.

## Cause

`ReplayJvmPool` tried one JVM, and an unconfirmed finding left the baseline.

## Fix

A JVM that ends without a result is replaced, twice at most. Another trace digest is never retried. A finding also [stays in the
baseline](fail-fast-drops-ongoing-finding.md) whichever task fails. A replay that always hangs takes three timeouts.

The tester's script looks for that JVM among the launcher's children. It is now a grandchild.
