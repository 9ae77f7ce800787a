# Several groups turn off checks and settings without a message

- State: fixed
- Found by: an independent model tester
- Test: `SeveralGroupsIT.reportListsWhatSeveralGroupsExclude`, `SeveralGroupsIT.ratisRefusesGrpcWithSeveralGroupsAndNeverDrawsIt`

## Symptom

A Ratis campaign with groups accepted `use_grpc: true` and wrote it into its findings, but never used gRPC.
The full-disk check was listed as "on, but never reached", and only the manual said what else was off.

## Cause

The adapter ignored the setting, and the report did not know the exclusions of `GroupSupport`.

## Fix

`Target.getSingleGroupSettings` names such settings. They keep their first choice, and a configuration that needs another is refused.
The terminal, the HTML report and `summary.json` list all exclusions.
