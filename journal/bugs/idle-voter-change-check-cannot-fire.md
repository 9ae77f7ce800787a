# The check of a voter change in an idle cluster cannot fire

- State: fixed
- Found by: a mutant written from a public report, `check-examples/promotion-not-evaluated-after-install`
- Test: `IdleVoterChangeCheckTest.ignoredChangeIsAViolationWhateverAnIdleNodeSends`

## Symptom

The mutant never promotes a learner that caught up through a snapshot, until a client writes. Its script was inconclusive in 20 of 20 runs, and
the default campaign missed it with four of four seeds.

## Cause

A cluster counted as idle if it exchanged only heartbeats and heartbeat responses. The adapters of `raft`, MicroRaft and jgroups-raft report
the answer to a heartbeat as an append response. The only test used a library that sends nothing.

## Fix

A cluster is idle if no client has an operation to send. Counting append responses as idle also found the mutant, but would fail again
for a library that fetches, syncs periodically, or whose messages are opaque.

That alone caused a false alarm. With values of 1 MB, the good library abandoned each catch-up after its own timeout of three election timeouts,
as documented. So nothing is required while a new voter that has been contacted still lags
(`VoterChangeProgressIT.acceptsLibraryThatAbandonsEverySlowCatchUp`).
