# Excuses

## The problem

With `disk.model: corrupt`, the deciding case passed `snapshot-published-unsynced`. Every power loss marked its node as corrupted, and every failed probe was
excused, although most losses damage nothing. Separately, one handled EIO excused a `ConcurrentModificationException` ten minutes later.

## The review

| Excuse | Was | Is |
|---|---|---|
| A power loss under `corrupt` | Always | Only if synced bytes changed; the disk image carries that flag |
| A failed probe under `corrupt` | Always, even a hang | Only on a damaged image, and never a hang |
| `damage_disk` | Every node | That node, and those that then receive entries or chunks from it |
| `lose_file` | Even with no file to lose | Only if a file was deleted |
| An I/O error, for a stop or an exception | The whole incarnation | Until the node has outlived it; afterwards only if the exception names it |
| An incomplete short write, for a stall | Excused, and the check did not begin again: a pass that tested nothing | The check begins again. With `PROGRESS_AFTER_IO_ERROR`, no excuse |
| An I/O error, for a stall | The whole incarnation, without `PROGRESS_AFTER_IO_ERROR` | Unchanged. A dead snapshot thread shows only much later, and the target claims nothing |
| A replaced disk | A stop in the first recovery | Unchanged |
| A livelock under a fault; a mask | | Unchanged |

Each is a `Situation`, so the totals count it with no new plumbing. Of 5,000 default runs, 1,832 use the excuse of an injected error, because `raft` stops at
every failed call, and 354 that of damage.

## When an error is outlived

| Option | Why not |
|---|---|
| Only an exception that wraps the injected one | Libraries pass on a status text, or close a log and fail at its next use |
| A time window | A library may close its log, stay idle for minutes, and stop at the next write |
| The first apply after the error | That command was already in flight |
| Any `IOException` stays excused | An unrelated `NoSuchFileException` is what a storage bug looks like |
| A sync and an apply, both more than 10 election timeouts later; or the error's message anywhere in the exception | Chosen |

What remains: a library that remembers a failed snapshot, keeps working, and stops much later without naming the error is reported. Its operator could not
tell the cause either. Damage still waives progress for the rest of the run, even if the node keeps running, because a library may copy damaged bytes
to other files.

The deciding case under `corrupt` now fails in its fourth run, and a default campaign met the late exception in run 30 (one seed).

## Narrowing the last two

An error in a return value (`false` from `File.delete`, a limited free space) was never outlived, so it excused a `NullPointerException` an hour later.

| Option | Why not |
|---|---|
| Outlive it like any other error | `stop-deferred-after-failed-probe` stops legally with its own "cannot delete" |
| Excuse all but the exceptions that the JVM throws | A failed check of the library's own is the commonest symptom of a bug |
| Afterwards it excuses an `IOException`, or a message with the file's name, "disk" or "space" | Chosen. It is the same rule as before: a late stop must name its cause |

Damage waived progress for the whole cluster, in 83% of the runs with `disk.model: corrupt`.

| Option | Why not |
|---|---|
| Excuse only a node that has stopped | A node may legally stay up and abstain, and a damaged leader can stall its followers |
| End the excuse when the damaged file is deleted | The bytes may have been copied |
| Isolate the nodes that hold or received damaged data, and run `settle_majority` on the rest | Chosen. It is what an operator does, and needs no new rule |

The good library passed 15,000 runs with that model. A damaged leader that has replicated still excuses its followers.
