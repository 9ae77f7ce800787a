# Further planted bugs pass the default campaign

- State: open
- Found by: [experiments with mutants](../missing-kinds.md#a-third-set)
- Test: `MissedBugsIT.reportsTriggeredMutant`, for the first row only

## Symptom

| Planted bug | What is known |
|---|---|
| A snapshot request is acknowledged early | Kept as `mutants/kinds/snapshot-request-acknowledged-early.patch` |
| A stop leaves files open | The process exits after a stop, and no rule counts its descriptors then |
| A request makes a voter a learner | `change_learners` never names a voter |
| A failed listing is taken as empty | Probably harmless in this library |
| Damage to the last batch of an older segment is accepted | Not investigated |
| A defect with over 1,024 held messages | Not investigated |

Only the first has a patch. Campaigns also [missed](../race-parts.md) `guards/catch-up-makes-old-disk-only-voter`, which fails a test of
the library. 175 of 781 [mechanical mutants](../mutation-testing.md) survived release 0.1.0.

## Cause

For the first, `reportRequest` requires only that a request completes, and no claim states what its success promises. The table has
the other known causes.

## Fix

None; the test is expected to fail. The first three need a new claim, rule or step. None of these campaigns was repeated on release 0.4.0.
