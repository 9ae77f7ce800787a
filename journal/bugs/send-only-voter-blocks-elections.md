# Without `preVote`, a voter that could not receive prevented every election

- State: fixed
- Found by: a documented limit, which an independent model tester reproduced
- Test: `ElectionAvailabilityTest.voterThatCannotReceiveRaisesItsTermOnceWithoutPreVote`

## Symptom

Two connected voters of three committed nothing for 40 s, while the term rose to 74.

## Cause

The third voter raised the term at each timeout, and each vote for it restarted the others' timers.

## Fix

A failed election is followed by a pre-vote, whatever the setting. That also replaces a special case for candidates outside the
configuration. Without `preVote`, a follower that loses its link to the leader still causes one election; declaring otherwise in
the adapter failed about 8% of the default runs.
