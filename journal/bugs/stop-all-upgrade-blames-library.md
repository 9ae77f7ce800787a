# `check --upgrade-from` blames a library whose upgrade stops all nodes

- State: fixed
- Found by: the change's author; confirmed by an independent model tester
- Test: `.ci/previous-release`, `BuildCompatibilityTest`

## Symptom

With the 0.4.0 jar of `raft`, 933 of 2,033 runs were violations: a node failed on the format version of a message.

## Cause

Every target with a `PayloadCodec` got rolling upgrades. Releases 0.4.0 and 0.5.0 refuse each other's messages on purpose.

## Fix

An adapter declares which builds may mix, with `PayloadCodec.getCompatibilityVersion`. If the numbers differ, `upgrade` switches all
nodes at once, and messages in flight are dropped. The default is 0, so an accidental change of a wire format is still reported.
