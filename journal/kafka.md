# Checking Kafka's KRaft

## Problem

A checker that has only met its authors' library may share its blind spots. KRaft differs in most
choices: pull replication, single-server changes, offsets, and a log built on `java.io` and mapped
files. An earlier prototype had found one bug in it by hand, K1.

## The adapter

**Driving the client.** `poll()` blocks in a message queue. The adapter's queue returns at once and
keeps the wait time, from which it sets one timer for the client and its parked fetches. That needs
the package-private constructor, reached by reflection so that no class of ours sits in Kafka's
package.

**Recovery read-back.** Kafka hands a snapshot to the state machine only after it has learned a
commit, which a probe of one node never does. The adapter loads it at the end of recovery, taken as
the first write of the vote file: with a single voter, `initialize` goes on to win an election.

**Index size.** `createLog` offers no way to shrink two 10 MB mapped indexes. Building the log by
hand would copy Kafka's recovery steps into the adapter, where a fixed release could not change them.
The adapter changes the default of `segment.index.bytes` instead.

**Bootstrap servers.** An adapter does not know the cluster's size, and the first voters may all
leave. One address resolves to the first voters or to any node that has called, like a DNS name.

Three of the first alarms were put down to the adapter, the second one wrongly (`adapter-corrections.md`):

- `lastFetchedEpoch` already counts a new leader's epoch before its first record, so the previous
  term of that record was wrong in 56 of 60 runs.
- An error response to `FetchSnapshot` leaves a non-nullable field null and cannot be serialized. A
  real server may meet that too, but its handling is outside this library, so the adapter fills it.
- To save 8 MB allocations I shared Kafka's buffer pool between the runs of a thread. Then 3 of 40
  seeds did not repeat. I suspected the skip list's random levels, but only the first run of a seed
  differed. The JVM's exception log showed the cause: at commit the leader reads a batch's timestamp
  from a buffer that it has already released, and swallows the resulting exception. The trace thus
  depended on what an earlier run had left there. Buffers are now new, and small until they grow.

## Triage

Reading each shrunk trace against the source gave a cause for every finding group. That does not
show that a group has only one cause, or that no false alarm hides behind an earlier violation: one
group of `wrong-voters` turned out to hold both K4 and K16.

So I patched every suspected cause in a scratch copy of Kafka's classes, and passed it with
`--library`. Kafka as released had 1,722 violations in 23 groups in 20,000 runs. With 16 patches,
4,000 runs still had four groups. Two came from mistakes in my patches. The other two were one more
real bug, K17, whose symptoms had been grouped with K1 and K7. With 17 patches, the same 20,000-run
campaign had no violation, and no scenario in `examples/findings` showed its bug.

The search then improved, and 10,000 runs on the patched library had 7 violations again. Both causes
were real and new, K18 and K19, and K18 shares its finding id with K2 and K3. With 19 patches those
10,000 runs pass. So a known bug does hide others of the same symptom, and patching it is the only
method here that exposed them. The patches are experiments, not proposed fixes, and are not kept.

Two suspicions from reading the source earlier were confirmed, as K2 and K12. I/O errors were off at
first, on the guess that Kafka simply stops on them. Turning them on found K3 and K5 within 4,000 runs.

A shrunk finding depends on one seed's timing, and goes stale when the simulator changes. The files
in `examples/findings` are therefore scripts written from the shrunk ones. Over 20 seeds, most show
their bug every time; K10 and K13 do in 9, K6 in 14 and K12 in 16.

K1's consequence lies after its first violation, where a run stops. That is why `replay` has
`--keep-going`.

## Life-cycle, size and load faults

14,793 default runs gave 62 findings. All but one kind were K1 to K21 again, many of them named after an unrelated I/O error.
The exception was K22, which looks like K2 and survives K2's fix. One run was inconclusive: a full disk stopped the recovery that
its probe had run undisturbed.

K8 did not appear. It appeared twice in the first 104 runs under load, which keep Kafka's default retention: cleaning after each
snapshot had been deleting the older segment that K8 needs. A quarter of the runs now have that retention.

With `threads=executors` and preemption in each of 1,037 runs, the only new symptom was a `NoSuchElementException` without a frame
of the library. The mode also changes the trace of a run without preemption, so stored findings would stop replaying. It stays off.
