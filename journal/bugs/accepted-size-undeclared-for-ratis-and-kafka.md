# Ratis and Kafka are not checked for refused large commands

- State: fixed
- Found by: a review of the adapters; confirmed by an independent model tester
- Test: `AcceptedCommandSizeIT`, `RuleCoverageIT.reachesEveryDeclaredCheck`

## Symptom

Release 0.4.0 required an idle leader of each target to accept a large command. After [the check became a declaration](successor-margin-hides-refused-size.md),
it was off for Ratis and Kafka. No release has this bug.

## Cause

Neither adapter declared `getAcceptedCommandBytes`. Ratis could not: its limit is the setting `log.appender.buffer.byte-limit`, and the method had no parameter.

## Fix

The method gets the leader's settings. Ratis declares that limit less 128 bytes for the entry's header, and Kafka its batch size less 128 bytes.
