# A voter change turned off the majority check below claim level LOG

- State: fixed
- Found by: a search for [the cause of a missed bug](upstream-bugs-are-missed.md)
- Test: `RatisIT.checksOnlyAMajorityOfEveryRequestedVoterSet`

## Symptom

On Ratis, SOFAJRaft and jgroups-raft, `settle_majority` required nothing after any `change_voters`. A quorum that stalls because it needs a new voter passed, if the whole group later progressed.

## Cause

The check needs each node's configuration, which these adapters do not report.

## Fix

Every configuration that a node can hold lies between the intersection and the union of the initial and the requested voters. The check now runs if
the connected nodes are a majority of each such set.
