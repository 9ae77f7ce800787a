# A leader that refuses every large command passes

- State: open
- Found by: [a blind score](../fifth-blind-score.md)
- Test: `MissedBugsIT.reportsTriggeredMutant`

## Symptom

The mutant `pending-byte-count-leaks` passes the default campaign. A script that writes 3 MiB after a few small commands is
only inconclusive.

## Cause

A library may refuse a command, and the progress checks write only small ones. The mutant refuses those after about 100,000
commits in one term, and a generated series ends at 70,000 entries.

## Fix

None; the test is expected to fail. `traffic.value_bytes: 8MB` was tried, and passes too.

The existing rules do report the mutant with this script, in about 10 CPU seconds:

```yaml
disk: {latency: 10us}
library: {segment_bytes: 1000000, max_batch_entries: 256}
steps: [{elect: A}, start_cycle, {burst: 5000}, {wait: 500ms}, {repeat_cycle: 40}]
```

The generated series was not extended, because that would fit only this mutant's constants. The whole kind needs a rule that an
idle leader accepts a command of its declared size.

For the bundled library, the mutant fails `ClusterTest.idleLeaderAcceptsLargestCommand`, which `mutants/verify` checks.
