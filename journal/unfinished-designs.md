# Designs that are partly built

What each still needs, and where that starts in the code.

## Whole servers

[The claim level without indexes](client-histories.md) lacks these:

- `Attributor` has no trial for `not-linearizable`, so its signature is the sub-case alone.
- `java.net.http.HttpClient` is an escape. Its implementation differs between JDKs, so it needs a stand-in on simulated sockets.
- A write through a socket's stream is no preemption point, since the call names only `OutputStream`. Client processes are not preempted.

## Several groups

`Cluster.addGroup` hosts a further group. [Processes and groups](processes-and-groups.md#what-still-assumes-one-group) lists what assumes one.

## The replicated ledger

The ledger now has one time for each transaction, ordered rows, and no merged summaries.

- Large values are still rows: `artifact.content`, `merge_result.merge_state` (6 MB at 5,000 findings) and `finished_task.attachment`. As files they need
  storage that the coordinators replicate.
- A replica must be given `Transaction.getTimeMillis` and the `delayMillis` of `Scheduler.runCycle` in its command. `Transaction.queryByKeys` has no order.
- `LedgerException` also wraps local failures, which must stop a replica instead.
- The SQLite driver's `DB.backup` returns an error code instead of throwing. Inside `BEGIN IMMEDIATE` it left an empty file, and restoring that erased every table.
- A worker waits for four commits between two tasks, and loads its target again for each campaign.
