# `explain` called a violation inevitable from the start

- State: fixed
- Found by: an independent model tester
- Test: `StartedStepsTest.reseedingChangesTheDrawsOfARecoveringAndOfARestartedNode`

## Symptom

One page said that 81 of 135 variants fail, and that "540 of 540 continuations from the start" do. Two more of ten pages contradicted themselves so.

## Cause

A continuation reseeded only the nodes that had recovered. A starting node, and every later incarnation, kept the run's own draws until the next step.
So each continuation elected the same first leader. Drawn preemptions kept their seed too.

## Fix

The salt reaches all of them. That page now has 36 of 61 failures at event 21, and 60 of 60 from event 25 on.
