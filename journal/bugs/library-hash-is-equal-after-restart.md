# A library that stores an identity hash code passes

- State: fixed
- Found by: an independent model tester
- Test: `SaltedRecoveryIT`

## Symptom

A library that writes the hash code of an enum constant, or data in the order of `Set.of`, reads it back correctly after a restart.
A real process would get other values.

## Cause

All incarnations of a run have the same such hash codes and orders.

## Fix

With `jvm.salted_recovery`, a run ends by recovering each node's disk in [the salted class loader](identity-hash-is-equal-on-all-nodes.md).
Only bytes cross between the loaders, and a pass leaves the trace unchanged. If the model rejects that recovery and accepts the
ordinary one, the node fails with `cannot-restart`.

| Option | Result |
|---|---|
| Another salt for each incarnation, in one loader | A key that stores its hash code misses in a shared table, or in a message that is passed as an object: a false alarm |
| Start nodes in the salted loader, and upgrade them | It also covers messages. But the run has no coverage, and a library that cannot be loaded twice makes it an error |
| Recover the final disks in the salted loader | Chosen |

The second loader costs CPU time once in each JVM. These are replays of three writes on JDK 25, three of each in turn, with a filled class cache:

| Target | CPU seconds without the check | With it |
|---|---|---|
| `raft` | 1.51, 1.56, 1.50 | 1.56, 1.61, 1.61 |
| `ratis` | 2.75, 2.43, 2.63 | 3.25, 3.28, 3.26 |
| `kafka` | 2.86, 3.12, 3.04 | 3.86, 3.79, 3.72 |

With an empty cache it took about 3 s more on Ratis. So only one generated run in 200 has the check.

A mutant of `raft` whose magic number is the hash code of an enum constant was found after 237, 43 and 100 runs, with seeds 71 to 73.
With the check in every run, `raft` passed 4,600 runs. Three fault-free replays of each third-party target passed too, and none skipped it.

[Runs with an upgrade](salted-recovery-is-skipped-in-upgrades.md) have the check too. [A hash code inside a message](identity-hash-in-message-passes.md) still passes.
