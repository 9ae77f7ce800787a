# A rejected configuration makes the probes of its run violate

- State: fixed
- Found by: [the third night](../third-night.md), in which three runs had a probe that the cluster refuted
- Test: `ReadBackBelowLogTest.rejectedConfigurationDoesNotCondemnTheSavedCommandAtItsIndex`

## Symptom

Each of those runs also ended in `configuration-replaces-command`. Three further probes showed a violation that no run reported.

## Cause

`ApplyRules` stored an applied configuration before it checked it. After the rejection, the history had both a command and a configuration at one index.
Probes are judged after their run, so a node that rightly held the command had an unsaved entry. The cluster repeats the crash before the configuration is applied, and passes.
With `incoherent-recovery`, the run was inconclusive. With `durable-entry-lost`, the violation was deferred, and the campaign incomplete.

In a generated run of Ratis with that violation, 26 of the last 200 probes violated, and four repetitions in the cluster showed none of their symptoms. With the fix, 2 did.
The night's seeds were not at hand, so that this caused those six is inferred from their symptoms.

## Fix

A configuration enters the history only after its checks.
