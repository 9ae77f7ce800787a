# A script of an earlier release replays as a pass, although its bug remains

- State: open
- Found by: CI
- Test: `.ci/previous-release` expects the pass of five scripts as a failure, and requires that `check` finds each one's violation

## Symptom

The hand-written scripts J1, K10, K12, K22 and R7 of releases 0.1.0 to 0.4.0 replay with status 0. `check FILE --runs 100` finds their bugs.

## Cause

A script has no `finding` section and records no timing. `replay` makes one run with the default seed, whose delays changed in 0.5.0.
Only a finding file makes it try other timings.

## State

CI had accepted any outcome of any shipped file, if 100 runs found any violation. It now names each file that does not violate, with its exact outcome.
A fix that is left to try: `replay` tries other timings before it passes a script without `scenario_seed`.
