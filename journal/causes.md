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

## The second dump

Up to 20 violations of each of 79 mutants were attributed again after each change. The first design gave 154 findings, and seven ids
that two or three mutants shared. Wrong guess: that a missing sync needs no code hash; `ack-before-log-sync` and
`full-segment-not-synced-at-rollover` lose the same write. The changes below, made together, gave 125 findings and no shared id.

| Defect | Change |
|---|---|
| A clean stop made no checkpoint, and the model `corrupt` excused every trial, so the cause fell back to its symptom | Both are attributed |
| A node that had promised nothing failed in every recovery, and the run ended as a stall | The stall is attributed to the first failed recovery |
| A probe found a wrong snapshot just before the node would have reported it | A replay without the crash |
| Any earlier I/O error was blamed | Replays without the errors |
| The claim that "requested" a removal was often stale | Only an install in progress counts |
| Sub-cases that say only which message showed the state | Left out |
| The bug was in the caller of the offending method | The hash covers direct callers |

Leaving out the sub-case of `incoherent-recovery` too made three mutants share an id on the next seed, and was reverted. The remaining
splits are different damage by one bug: other files, other rules. Every merge that was considered for them also merges two mutants.

Wrong guess: that an exception's class is enough code for its id. Two mutants of the blind set's comparison throw from one bounds check in
`EntryBuffer`, and neither patches it. An exception without a repair now hashes the whole library, as a stall does.

## The baseline's build

An id alone cannot both survive every edit and differ for every new bug: the same signature with an edited class is either. The old
build can tell. A finding keeps the build of its first report; advancing it each night would absorb a rare second bug that one night missed.

"Passes on the old build" is weak by itself. With `leader-syncs-before-sending`, 17 of 21 runs of one known finding passed there.

| Control | Result |
|---|---|
| Shrink while the old build passes, then compare the failure counts of variants on both builds (f6e4ba4) | After six legal edits, 5 of 15 findings with a known signature were called new. The condition selects schedules that only the new timing has |
| Shrink freely, and require that no variant fails on the old build | In a dump of 19 builds, one legal edit met the condition, and so did each second bug with a tested run of its own. Chosen |

Free shrinking can slip from the new bug to the old one, so three runs are tried.

## Preemptions

Undoing the preemptions of every violating run would need about 13 more replays for its control, and 98% of Ratis's runs violate.
It is done for the shrunk run only. So a race still has one finding for each kind of damage: eight for the shared checksum.

## Masks

A mask could have been an edit of the schedule, with no new format: drop the fault, or the step. A reduced schedule cannot take the
follow-up steps of a probe, and K20 needs no fault at all. So masks are a component of the schedule. Each run starts unmasked, which
keeps the counts of muted findings true and costs one prefix and one attribution for each mask.
