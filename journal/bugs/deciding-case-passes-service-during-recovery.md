# The deciding case passed a library that serves during its recovery

- State: fixed
- Found by: [a comparison with a reference sweep](../sweep-skipping.md)
- Test: `DecidingCaseIT.mutantIsCaughtWithAnotherTiming`

## Symptom

The deciding case passed `serves-before-recovery-finishes` with the seed 8, and found it with the seeds 1 to 7.

## Cause

The mutant shows only if a message arrives early in its recovery, which is much shorter than a heartbeat interval.
`RestartTraffic` sends late messages after half of the restarts. Its draws, and the delays of an incarnation's tasks, depend on the scenario's seed
and not on the crash. So all crashes of a profile shared one draw, and three profiles gave three chances.

## Fix

The first profile slows B down by 10 ms for each background task and message. Its recovery then spans heartbeats.
The other two profiles keep the fast timing. The simulation is unchanged, so stored scenarios and findings replay as before.

That profile alone, without second crashes, finds the mutant with each of the seeds 1 to 16, as it does with delays of 3, 25 and 50 ms.
All three old profiles together found it so with 3 of those seeds. With the seed 1, the bundled library has 4,122 runs instead of 4,322.

`call_in_recovery` was tried first. With 5 rounds, the calls ended before the library had read its hard state. With 100 rounds,
3 of 48 sweeps without second crashes still passed. The step also needs a scripted restart in every run.
