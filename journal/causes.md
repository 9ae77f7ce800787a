# Findings as causes

## Problem

A finding's id was its symptom. Five mutants share `durable-entry-lost-bcbae5`, so with one muted, a build with only another
exited 0. A probe's violation was also dropped once its symptom was known.

## Options

| Option | Result |
|---|---|
| Shrink each violating run, then drop one fault at a time | Not built. Shrinking costs seconds a run, and dropping a fault shifts the whole schedule, so nearly every such replay passes |
| Sync a call site in a replay of the whole cluster | Not built. A loss names effects by position, so the sync changes what else is lost |
| Change the last crash, and run only that node's recovery | Built. 8 to 73 ms a violation on all mutants but one, which took 357 ms. No schedule exists that could shift |

The disk resolves a loss first and then keeps chosen effects, so that the rest of the loss stays the same.

## What the first dump showed

The prototype printed every candidate part of a key for up to 16 violations of each of 58 mutants.

- A lost write that recovery needs is not always a missing sync: `torn-tail-treated-as-fatal` and `ack-before-log-sync` lose the
  same write. They differ in whether the violation exists right after the write, or only after a later claim.
- A lost rename often only reopens a window that an earlier deletion opened. The checkpoint before the call tells.
- Three innermost methods split one site by its callers (`writeBatch` from two lambdas). One method for each of three classes does not.
- Most I/O errors before a violation were short writes that the library had completed. They are ignored once the rest is written.
- Wrong guess: that the offending stack separates protocol bugs. Four mutants gave the same `wrong-voters` stack, three the same
  `wrong-snapshot-voters`, two the same `vote-before-durable`. No run tells them apart.

## Code in the id

Hashing the whole library fails closed, but any commit then voids every mute. Hashing nothing hides those bugs behind each other.
The id hashes the classes that the cause names, and the class that reports the claim of which the rule speaks. The cost is a new
finding after an edit of one of those classes. A missing sync has no hash, because its site identifies it.

The first hash counted the lambda of an unused method, and the benchmark's reformatting changed an id.

## Splits that remain

Keys were kept apart wherever merging them could hide a bug: sub-cases of one rule, a running node's violation and the same bug
seen in a recovery, and calls made by formatting, whose stacks are not recorded. Kafka's K3 gave 13 ids while each failed call was
part of the key; an error in a recovery that leads to a removal is now keyed by the removal alone.

## Masks

A mask could have been an edit of the schedule, with no new format: drop the fault, or the step. A reduced schedule cannot take the
follow-up steps of a probe, and K20 needs no fault at all. So masks are a component of the schedule. Each run starts unmasked, which
keeps the counts of muted findings true and costs one prefix and one attribution for each mask.

Not built: replaying a violation on the baseline's build. The output directory does not hold that build.
