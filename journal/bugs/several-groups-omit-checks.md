# With several groups, some faults and checks are missing

- State: open
- Found by: a model review of [the design](../several-groups.md)
- Test: `SeveralGroupsIT.generatedRunsOmitChecksBecauseOfOpenBug`, `generatedRunsMissAHostThatFormatsARejoiningReplicaBecauseOfOpenBug`

## Symptom

A campaign with several groups has no rollbacks, damage, restores, upgrades, fault cycles, or checks under load, in a steady state and on a full disk.
The report lists them as `unchecked`, but a host's bug that needs one passes.

A host that formats a rejoining replica passed 933 runs of `examples/groups.yaml`. It is not harmless: the test's script moves all three voters away and back,
and the formatted replicas elect a leader of their own, which is `saved-entry-lost`.

## Cause

Those steps know one group for each node. A generated run moves one replica back at a time, and the Raft library elects no leader until all three have returned.

## Fix

None. The exclusions of `GroupSupport` were removed for a trial, with three groups of the correct `raft` host and no probes:

| Runs with | Count | Result |
|---|---|---|
| None of the excluded steps | 88 | All pass |
| A rollback | 19 | 6 false alarms, 5 of them `group-returned` |
| Damage | 80 | 34 are inconclusive |
| A restore | 16 | All pass, but by the code no restored cluster starts: `ClusterRun` ignores a restore in a hosted run |
| A load, a steady state, a fault cycle | 16, 18, 5 | All pass. But by the code the first two judge only one selected group, and would count as covered for all |

Upgrades were not tried. Each check needs a design for several groups, and the generator a template in which several replicas rejoin at once.
