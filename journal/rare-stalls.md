# Three stalls in 21 million runs

A night of 21,056,551 runs failed the good library in 8, with three causes. Two were the library's.

## A removed node's echo (6 runs)

A lost its disk, caught up, and became the only voter. It then contacted B, which had been removed before the loss and still echoed the lost disk's stamp. A took that
as proof of a new rollback and became `LOST`. No other voter could confirm it.

| Option | Outcome |
|---|---|
| A confirmed node ignores echoes | Not built. An only voter confirms itself, so a real old copy would go on leading after its peers had exposed it |
| Ignore echoes from an earlier term | Not built. A removed node can raise its term by campaigning |
| Raise the stamp before the change to one voter | Chosen. The version becomes the term times 2^32; an earlier disk led only earlier terms. No format changes |

The first version raised only the version and still failed, because an echo is compared with the version at which the incarnation began.

## An outdated candidate with a faster clock (1 run)

Without pre-vote, B returned on a copy with the voters B,C, while A held the newest log, with the voters A,B. B asked only C for votes, so A never learned of B's terms in
time, and B had always voted for itself. A node now runs a pre-vote once a candidate from outside its configuration has shown a newer log. A pre-vote after every
failed election would also do, but would all but remove the setting `pre_vote: false`.

## A power loss between two recoveries (1 run)

This was a false alarm. A recovery failed to rewrite 4,252 bytes on a full disk. The power failed and dropped those bytes, so the next recovery wrote only 32. The check compared
the two, and also counted the failed recovery's own partial file as obsolete. It now takes the first failed write, counts what that recovery tried to write, and compares nothing
across a power loss.

## Tests

Each of the three recorded scenarios failed before its fix. Timings changed with simulation version 5, so each was replayed again with its fix removed.

| Recording | Without the fix | Test now |
|---|---|---|
| The removed node's echo | Stalls | `RareStallsIT` |
| The outdated candidate | Passes, also without the random term increment, and so do 428 other seeds of its script. Deleted | `ElectionAvailabilityTest.voterThatCannotReceiveRaisesItsTermOnceWithoutPreVote`. The fix is now a pre-vote after every failed election, and the test fails without it |
| The power loss | Passes. Deleted | `FullDiskCheckTest`, which scripts the two recoveries and fails without the fix |
