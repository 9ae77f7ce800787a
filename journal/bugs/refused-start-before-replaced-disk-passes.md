# A sweep passed if an excused failure preceded the replacement of the disk

- State: fixed
- Found by: an independent model tester
- Test: `ReplacedDiskSweepIT.exemptStartFailureDoesNotJudgeTheDisk`

## Symptom

`torn-tail-treated-as-fatal` passed a sweep whose script had `limit_descriptors` and then `lose_disk` just after the swept calls.

## Cause

Any failed start ended the wait for a crash's recovery, after a first or a second crash. So the disk was not recovered alone when the step replaced it.

## Fix

Only a finished recovery ends that wait.
