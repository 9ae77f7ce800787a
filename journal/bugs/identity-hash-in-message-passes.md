# An identity hash code inside a message passes

- State: open
- Found by: a model review of [the check of stored hash codes](library-hash-is-equal-after-restart.md)
- Test: `SaltedRecoveryIT.identityHashInMessagePassesBecauseOfOpenBug`

## Symptom

The mutant `message-holds-identity-hash` takes its messages' magic number from the hash code of an enum constant. Real processes may reject each other's messages, but the run passes.

A stored hash code is checked in one generated run of 200. By calculation, a campaign of 200 runs has no such run in 37% of its seeds.

## Cause

All nodes of one build share a class loader, and so the hash codes of its constants.

## Fix

None. A prototype started the nodes in the salted class loader, upgraded them one by one to the ordinary one, and switched the salt for each task and each encoded message.
It found the mutant in 58 of 67 runs, and the correct library passed 105 of 105. Without the switch for encoding it missed the mutant in 3 of 3 runs,
so each call between two builds needs the right salt. It also needs a new kind of run and of finding, in which a build is its own earlier build. That was not built.

The rate for stored hash codes was left too. With the check in every run, 71 runs of `raft` in a cold JVM took 35 CPU seconds instead of 27.
