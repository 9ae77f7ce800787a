# Masks for every kind of cause

## Problem

Half of Kafka's default runs ended at a violation. With those muted, a quarter still did: a mask could only allow a failure, or
cancel a fault at a storage call. A crash between tasks, a full disk and a wrong voter set had none.

## Options

| Option | Result |
|---|---|
| Go on after the violation, and exempt the node from the rules | Not built. A node with wrong voters or a hole misleads its peers, whose violations would be new findings |
| Choose other faults, and relax no rule | Built. The masked run is one that production can have, so it cannot raise a false alarm. 10,000 runs of the bundled library with random masks of the four new kinds passed |
| Cancel one failed call | Too narrow: a full disk fails the next call, and the next incarnation's. The mask covers one node and phase |
| Cancel the power loss of a missing sync | It costs a crash, and a mask for each. Treating the file role as synced keeps all crashes |
| Kill a node before the task in which it breaks a rule | Built; it clears wrong state in memory. It fails where the restarted node repeats the task, as when K4 follows an install: 4 of 1,037 runs, the largest remainder |

In a first sample, 245 of 248 runs passed.

## Mistakes

- A probe ignores masks, but its confirmation inherited them, which undid the loss that it had to repeat. The 254th run was
  inconclusive. Masks now end at that crash.
- A run that reached its end took the verdict of a probe's muted finding. It now keeps its own. Part of the gain is this
  change of counting, whose share was not measured.
- Seeds in a corpus kept their masks, so an allowed failure could outlive its mute.
