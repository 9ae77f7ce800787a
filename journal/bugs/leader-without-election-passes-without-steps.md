# Without `step`, a leader that recorded no election passed

- State: fixed
- Found by: an independent model tester
- Test: `UnorderedQuorumTest.checksAnElectionThatOnlyAnEntryShows`

## Symptom

A node led without a vote and committed alone, and a trace without gaps passed.

## Cause

Without an order, only `became_leader` started the election and commit checks, even if no gap could hide that event.

## Fix

The first entry or leader's message of a term implies the election, unless a gap can hide it.
