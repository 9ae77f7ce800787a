# The search seldom combines latent damage with a fault cycle

- State: fixed
- Found by: [a study of public reports](../declared-promises.md)
- Test: `DeclaredPromisesIT.reportsOnlyTheMutant`; `GeneratedFaultsTest`

## Symptom

A planted leak that began with a damaged file was found with two of four seeds, in 87 and 98 CPU seconds.

## Cause

Damage and cycles were drawn independently, and most cycles restart a node, which then stops on the damage.

## Fix

Under the disk model `corrupt`, a run with cycles also damages running nodes and then repeats plain writes.
`settle` checks file limits after damage too. The mutant is `check-examples/damaged-segment-stops-compaction`.
