# A guided run missed its addressed fault

- State: fixed
- Found by: a million runs of the good library, of which one was inconclusive
- Test: `GuidedRunTest`, `ArchitectureIT.simulatorDoesNotReadLaterSteps`

## Symptom

The run never made the storage call at which its parent had proposed an I/O error, so the campaign exited with status 3.
Another campaign had the same symptom with a power loss, in one of 11,257 runs. Its seed is lost.

## Cause

A guided run keeps the steps of its parent up to the fault, and replaces the rest. The traces of the two differed at step 10 of 50.
`LargeCommandCheck` skipped its test of a refused size if any step of the scenario was a `reconfigure`. The parent had one at step 62, and the child had none.

The same mistake had been fixed for timeouts and message sizes with `StartedSteps`, but nothing kept a new check from reading the whole scenario.

## Fix

The check reads only the steps that have started. An architecture rule now forbids the simulator to read the scenario's steps.
Its eight exceptions were read: they run the steps, or decide from later ones what to retain, which changes no event.
