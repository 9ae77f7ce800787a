# One dropped event excused a node's next election

- State: fixed
- Found by: an independent model tester
- Test: `UnorderedQuorumTest.boundsHiddenVotesByTheGapLength`

## Symptom

A node led five voters without a vote, 100 writes after one dropped event, and passed.

## Cause

A gap of any length could hide any number of votes.

## Fix

A gap of N events hides at most N votes. It hides none of a voter that heard from the leader without having voted, and without a
gap that could hold the vote.
