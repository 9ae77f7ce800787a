# Designs that are partly built

What each still needs, and where that starts in the code.

## Whole servers

[The claim level without indexes](client-histories.md) lacks these:

- `Attributor` has no trial for `not-linearizable`, so its signature is the sub-case alone.
- `java.net.http.HttpClient` is an escape. Its implementation differs between JDKs, so it needs a stand-in on simulated sockets.
- A write through a socket's stream is no preemption point, since the call names only `OutputStream`. Client processes are not preempted.
- No stream decoder restores the rules of `MESSAGES`. It would decode each direction at `TcpEndpoint.sendBytes`, and report a message as received when
  `readBytes` passes its end. The decoder is adapter code, so it must not be preempted between two writes.
- Ratis's real gRPC is still `examples/ratis-adapter/grpc.patch`. As a setting of `targets/ratis` it needs that decoder or a claim level for each run,
  and the bundled target must stop shadowing gRPC's two Netty builders.

## Several groups

`Cluster.addGroup` hosts a further group. [Processes and groups](processes-and-groups.md#what-still-assumes-one-group) lists what assumes one.

## The replicated ledger

[It is built](replicated-ledger.md), except for these parts.

- A finished task stays a row until its campaign is deleted, and every snapshot copies all rows. Packing merged rows into files would
  start in `RunningCampaign.completeMerge`; `RequestRecorder`, `RollbackCheck` and `TaskTable` read them.
- The members are fixed. `RaftNode.changeVoters` exists, but `FileReplicator` counts its majority from `Membership`.
- A stored file is verified only when it is read or backed up.
- A worker does not return to a coordinator that has recovered, so their connections stay uneven until the next fault.
