# A leader that refuses every large command passes

- State: fixed
- Found by: [a blind score](../fifth-blind-score.md)
- Test: `MissedBugsIT.reportsLeaderThatRefusesEveryLargeCommand`

## Symptom

The mutant `pending-byte-count-leaks` passes the default campaign. A script that writes 3 MiB after a few small commands is
only inconclusive.

## Cause

A library may refuse a command, and the progress checks write only small ones. The mutant refuses those after about 100,000
commits in one term, and a generated series ends at 70,000 entries.

## Fix

After a failed `write_sized`, `settle` repeats a command of that size. If the idle leader refuses it for the whole bound, the check isolates
that leader until it is replaced. If the successor accepts the size, the first leader was stalled: `no-progress`.

The default campaign with the seed 5 reports the mutant in 16 runs. Nodes may have different limits in a run with an upgrade or a
`reconfigure` step, so such a run is not judged. Neither is a size that every leader refuses.

Three attempts failed:

| Attempt | Result |
|---|---|
| `traffic.value_bytes: 8MB` | A pass |
| A series of 200,000 small commands | Found, but it fits only this mutant's constants |
| Requiring that an idle leader accepts the declared size | Found, but `legal/large-commands-refused` does not meet that requirement |
