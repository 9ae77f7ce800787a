# A seed passed, but its printed scenario was inconclusive

- State: fixed
- Found by: an independent tester
- Test: `SimulationTest.printedScenarioKeepsAnAddressedFaultOptional`

## Symptom

A swept crash made a profile's addressed fault unreachable. The seed passed, and its file from `--print-scenario` exited with 3.

## Cause

A file could not say that an addressed fault is optional.

## Fix

An addressed fault takes `optional: true`, as a step does. A finding file marks only those that the finding's own run did not
inject. Earlier releases refuse the key as unknown.
