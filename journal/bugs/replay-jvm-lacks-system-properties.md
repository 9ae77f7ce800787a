# A system property reached the search, but not the child JVM

- State: fixed
- Found by: an independent model tester
- Test: `CheckedInputsIT.aSystemPropertyReachesTheChildJvmAndThePrintedCommands`, `BaselineChainIT.aWorkerWithoutTheSystemPropertiesOfTheCampaignMakesNoRun`

## Symptom

A bug behind `-Draft.deferredSync=true` was reported as "the target is not deterministic".

## Cause

The child JVM got none of its parent's properties.

## Fix

It receives all of them with each request. They are not on its command line, where a JMX port would be opened twice. The user's
`-D` options, except those of the JDK, are also in the replay commands and in the campaign's key.

A worker's JVM serves several campaigns, so it cannot take the properties of one. A task on a worker that lacks them is an error.
