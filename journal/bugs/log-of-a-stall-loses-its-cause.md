# The log of a stall lost the lines about its cause

- State: fixed
- Found by: an independent model tester
- Test: `LibraryLogTest.repeatedMessagesDoNotEvictTheCauseOfAStall`

## Symptom

In 5 of 13 stalls of Ratis with a closed server, `replay --log` and the finding's log did not say why it had closed. They held only the leader's retries.

## Cause

The log kept its last 20,000 lines. A stall lasts a virtual minute, in which each retry logs a stack trace.

## Fix

The log also keeps the first eight earlier messages of each pattern, which is a node and a text without its numbers. One line marks where it is complete.
