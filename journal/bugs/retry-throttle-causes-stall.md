# The network's throttles caused the stall that was reported

- State: fixed
- Found by: an independent tester
- Test: `LivenessCheckTest.delayOfAThrottleIsNoStall`

## Symptom

A leader that goes back one entry for each rejection got `no-progress` over 3,000 entries, also on SOFAJRaft. `ResponseThrottle`
did the same to rejections that differ only in their payload.

## Cause

Both throttles delay an exchange that changes no disk. The bound of a progress check counted only the configured delay.

## Fix

While a throttle is active, a check waits for up to half an election timeout for each entry of the longest log. A real stall with
a long log is reported later.

Turning the throttles off after a timeout was rejected: each real stall would then cost eleven work budgets. Resetting them at a
new index fails for adapters that decode no index.
