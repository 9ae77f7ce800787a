# Adapters that corrected their libraries

An adapter must pass on what its library does. The Kafka adapter filled in a null field of
`FetchSnapshot` errors, and `kafka.md` counted the alarm as the adapter's. Kafka later fixed exactly
that (KAFKA-21908). So every adapter was read against its library's sources for the same kind.

| Place | The adapter did | Production does | Now |
|---|---|---|---|
| Kafka, null `unalignedRecords` | Replaced it with empty records | Serialization throws | The exception is reported: K20 |
| Kafka, a background task throws | Stopped the node | `KafkaScheduler` logs it and goes on | Goes on |
| Kafka, reading records for a response fails | Stopped the node | The connection closes | The response is dropped |
| Kafka, released buffers | Never reused them | `BatchMemoryPool` clears and reuses five | Reused within one node |
| MicroRaft, a null receiver | Dropped the message | The transport throws, and `RaftNodeImpl.send` logs it | Throws |

Stopping a node is a correction too: after an I/O error the model permits a stop, so whatever the
library would have done next was never checked.

Left as they are, because they stand for the application and not for the library: loading Kafka's
snapshot at the end of recovery, stopping when the snapshot writer fails, MicroRaft's model store, and
reporting an exception of its SQLite store as a failure. The example adapter corrects nothing.

## How K20 is reported

The first attempt copied `ControllerApis`: catch the exception and answer `UNKNOWN_SERVER_ERROR`. I
expected an observer to ask for the deleted snapshot for ever, because it has no fetch timeout. It did
not: while it backs off from the leader it fetches from a bootstrap server, and when that is the
leader, the answer starts a new download. A voter has its fetch timeout. A script for the observer
passed, and 600 default runs (seed 2027) gave 15 findings, none of them this one. So the exact
imitation hides the defect as well as the filled field did.

The adapter therefore lets the exception end the node. That overstates the effect, which
`docs/findings.md` says, but a library that returns a response which cannot be sent has a bug.

It has a cost. Of 1,500 default runs (seed 2027), 728 now end in a violation, 315 of them at K20; the
release's figure was 470. The campaign has 19 findings instead of 18. Masking a known cause is the
remedy, not a correction in the adapter.
