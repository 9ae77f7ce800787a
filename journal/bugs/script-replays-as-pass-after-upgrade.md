# A script of an earlier release replays as a pass, although its bug remains

- State: fixed
- Found by: CI
- Test: `ScriptReplayIT`, `.ci/previous-release`

## Symptom

The hand-written scripts J1, K10, K12, K22 and R7 of releases 0.1.0 to 0.4.0 replay with status 0. `check FILE --runs 100` finds their bugs.

## Cause

A script has no `finding` section and records no timing. `replay` makes one run with the default seed, whose delays changed in 0.5.0.
Only a finding file made it try other timings.

## Fix

`FindingRerun` also searches for a script. If the own run passes or misses a fault, it tries the seeds 1 to 100 with the same faults, and replays the first violation.
A comment `# Expected: TEXT`, which the shipped scripts have had since 0.3.0, names the violation. Others then [make the replay inconclusive](reworded-message-replays-as-pass.md),
and the search also moves the faults as for a finding file. Without it, a file with `scenario_seed` still makes one run:
[a recorded run must keep its campaign's verdict](retimed-finding-replays-as-pass.md).

The five scripts show their bugs at the seeds 2 to 13. So do J3, J4, R8 and R11, which had become inconclusive, and S1 and S2 of 0.3.0 and 0.4.0.
SOFAJRaft's F1, which the bundled version has fixed, still passes, in 9 s.

A script that passes now costs up to 100 runs. Without the comment, it passes after 2 million units of work, which are 80 seeds of K10 and 27 of a short script on a whole server.
A first version lacked that bound, and took over a minute on such a server. It also compared the numbers in `TEXT`, although J6 recovers another term with another seed.

CI had accepted any outcome of any shipped file, if 100 runs found any violation. It now requires the message of each file's bug from `replay`.
