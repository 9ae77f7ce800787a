# Variants that aim at false alarms

## Problem

Error semantics, excuses, budgets and the checks for latent damage all changed, and each was tested only by its author.
Eleven new variants in `mutants/legal/` aim at those changes. Their author had written none of the checker, but read its rules and source.

## First attempt

Each ran 500 default runs (seed 1), then 10,000 (seed 2103), at a427a218; two were stopped at their alarms. Seven passed. Four raised an alarm, and each time the checker was wrong.
No run was an error or inconclusive, and no variant was changed afterwards.

| Variant | Alarms | Cause | Fix |
|---|---|---|---|
| `messages-retransmitted` | `durable-entry-lost` in 2 of 500, and 4 of 10,000 | An acknowledgement of an earlier term, repeated during an install, made the node owe the entries that the install replaces | Such a message promises only what the install keeps |
| `stop-deferred-after-failed-probe` | `node-failed` in 14 of 500 | The injected error was the cause of a suppressed exception, where nothing looked for it | The search covers all causes and suppressed exceptions |
| | | `File.delete` returns false, so there is no exception to wrap | An error in a return value is never outlived |
| `files-verified-bitwise` | `node-hung` in 1 of the first 1,820 | Nine iterations a byte over a snapshot of 66 MB. At that size, the "far larger" budget was only six passes | File bytes that a task accesses earn budget |
| `received-snapshot-spooled` | `resource-leak` in 3 of 10,000 | An abandoned transfer keeps one `DELETE_ON_CLOSE` file open. The unpatched library keeps the same file under a name | Such a file does not count as deleted. Fault cycles still measure it |

[The results](../benchmarks/RESULTS.md#false-alarms) have the campaigns after the fixes.

## Errors in return values

The first guess was that `SyncFailedException` lacked the error's text. It has it as its cause; the depth of the search was at fault.
Looking for siblings showed the calls that give a library no exception at all: the methods of `File` that return false or null,
the unlink of `DELETE_ON_CLOSE`, and a read of the free space.

| Option | Outcome |
|---|---|
| Excuse a late exception that names the failed file | "The disk is nearly full" names none |
| Excuse every late `IOException` | Hides a bug that reports corruption long after any handled error |
| **The disk records that an error was discarded, and that incarnation never outlives it** | Chosen. The cost is that an unrelated exception in that incarnation is excused, and counted |

## A legal variant that was not

`single-voter-change-without-joint` violated `saved-entry-lost` in 2 of 10,230 runs; the other 33 variants passed. The alarm was right.
The voters went from A,B to A,B,C in one entry, which A and C saved. A's disk rolled back, and A and B elected B under the old pair.

Every change of one voter has such a pair of quorums. Joint consensus needs a quorum of the old voters too, so the library is safe.
The first answer was to check the variant without lost disks, on the wrong guess that no patch could repair it. A quorum with
unconfirmed voters can simply be one larger. The variant now does that, and passed 25,000 runs with all faults.
