# `replay --log` prints no log if the run is an error

- State: fixed
- Found by: an independent model tester
- Test: `WorkloadIT.replayOfEscapePrintsLogAndCallers`

## Symptom

Berkeley DB JE escaped through a watch service in 19 of 200 runs, although the adapter had switched that feature off. The replay printed one line with the innermost frame.
Nothing showed the caller, a network restore that opens an environment of its own.

## Cause

The log was part of the evidence, which a run that throws does not return. An escape recorded only its innermost frame.

## Fix

`replay` owns the log, and prints it before the error. A run's first escape writes the target's stack to the log.
