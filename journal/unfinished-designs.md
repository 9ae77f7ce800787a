# Designs that are partly built

What each still needs, and where that starts in the code.

## Whole servers

[The claim level without indexes](client-histories.md) lacks these:

- `java.net.http.HttpClient` is an escape. Its implementation differs between JDKs, so it needs a stand-in on simulated sockets.
- Client processes are not preempted.
- [Decoded messages](stream-decoders.md) belong to the first group, and no step can drop or delay a single one. `ratis-grpc` does not declare `STEADY_STATE`.
- Only monitors are watched for opposite orders (`Monitors.offerNestedSwitch`), not the locks of `java.util.concurrent`.

## Several groups

[They are built](several-groups.md). `GroupSupport` lists the steps and settings that still need one group.

- A rollback may rightly revive a deleted group. `HostedReplicas` would need each slot's presence at the time of the copy.
- Fault cycles and `FullDiskCheck` measure a whole disk. `ReplicaFiles` can tell them which group a path belongs to.
- Each message belongs to one group, so a connection cannot carry several. Ratis's gRPC needs a send of the host itself.
- Splits, merges and a metadata group have no steps.

## The replicated ledger

[It is built](replicated-ledger.md), except for these parts.

- A finished task stays a row until its campaign is deleted, and every snapshot [copies all rows](replicated-ledger.md#what-a-snapshot-costs). Packing merged rows into files would
  start in `RunningCampaign.completeMerge`; `RequestRecorder`, `RollbackCheck` and `TaskTable` read them.
- The members are fixed. `RaftNode.changeVoters` exists, but `FileReplicator` counts its majority from `Membership`.
