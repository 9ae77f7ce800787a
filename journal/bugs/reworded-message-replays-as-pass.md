# A script replayed as a pass if its violation had another message

- State: fixed
- Found by: a model review of the known limits
- Test: `ScriptReplayIT.scriptIsInconclusiveIfOtherSeedsShowAnotherMessage`

## Symptom

The script of jgroups-raft's bug J1, with the comment `# Expected: forgot its vote` and a seed whose own run passes, exited with 0. Other seeds showed the bug, in other words.

## Cause

`FindingMatcher` took every violation without the expected text for another bug.

## Fix

Such a run is unknown. If no run has the text, `replay` prints the other message and exits with 3.

A script holds nothing else that identifies its bug, so a reworded message and another bug are the same input. The earlier test, which expected a pass for that input, was replaced.
The cost is that a script confirms no fix while it also shows another bug. A finding file has a signature, and still does.
