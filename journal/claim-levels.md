# Claim levels: an adapter that reports less than its log

## Problem

The model needs every append, truncation, sync and commit, each before anything that depends on it. Ratis
offers no hook for any of them, and the adapters of Kafka and MicroRaft took 750 to 1,000 lines.

## Options

1. **Treat missing claims as gaps.** `model.partial` already judges traces with holes. Rejected without a
   build: after a gap it forgets the node's log, so with every log event missing nothing would be saved, and
   the simulator's steps need a saved history.
2. **Poll the library and synthesize claims.** Rejected: a poll cannot order a claim before the message that
   depends on it, which gives false `acknowledged-before-durable` alarms, and the adapter would hold protocol logic.
3. **Independent claim groups.** 16 combinations to test, and the useful ones form a chain anyway.
4. **Cumulative levels over a second, smaller model** (chosen). The saved history is what state machines applied.
   It shares node phases, failures, reads and votes with the full model.

The level is a component of `ProtocolProfile`, so a trace's manifest carries it and `validate` needs no option.

## What makes the lower levels useful

A probe recovers one node alone, so it needs a bound on what that node owes. Decoded messages give one with no
log claim: an acknowledgement of index i in term T is owed until a later leader's message arrives, and from then on
only the part that was saved before a higher term had a leader. That rule found R2, R5 and R11 in Ratis.

## Wrong guesses

- Steering an election by dropping only the old leader's messages never elected the requested node without decoded
  messages (20 attempts). Letting the other nodes send only one message for each that a candidate sent works.
- Steering also dropped the winner's first messages. The bundled library retries in a heartbeat; Ratis's blocking
  appender waited for its RPC timeout and lost the leadership, so `elect: A` did not hold.
- Event types are numbered by name in binary traces, so `ConfigurationApplied` would have renumbered released
  traces. New types now go last.
- The step that changes voters under load was added in parallel, and raised a false `no-progress` at the first level.
- Three false alarms came from the Ratis adapter: an outgoing voter closes itself on purpose; a failed log leaves a
  server that the application must stop; and the read-back raced with the purge at start-up.
- A linkage error inside a `CompletableFuture` was reported as `cannot-restart`. It is now an error.

## Logs

A logger of our own for each framework was the alternative. Redirecting `System.out` and `System.err` covers all that
print to the console. Lines are formatted in every run, because a `toString` that ran only in replays would take locks
and loop budget that the campaign's run did not.
