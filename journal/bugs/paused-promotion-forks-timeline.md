# A paused promotion forked a timeline, whose log then erased commits

- State: fixed
- Found by: an independent model tester of the fixes
- Test: None; the code is [deleted](../replicated-ledger.md)

## Symptom

A Patroni was paused after `check-promotion`, and another member was elected. The first then promoted to the same timeline number, and won
the next election by its position. 411 of 438 acknowledged rows were lost.

## Cause

The second election counted a member whose promotion was pending.

## Fix

Patroni creates a marker before the check, and no other election counts a member that has it. Every quorum includes that member, so the store waits for it.
This window had been noticed during the [fix of the lock](paused-primary-erases-commits.md), and was wrongly judged too unlikely to matter.
