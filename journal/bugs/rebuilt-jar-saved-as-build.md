# A rebuilt jar was saved in place of the checked one

- State: fixed
- Found by: an independent model tester
- Test: `CheckedInputsIT.aJarThatIsRebuiltDuringTheCampaignIsNeitherCheckedNorSaved`

## Symptom

`builds/` held a jar that no run had used, and the finding did not replay.

## Cause

The child JVMs, the second JVM and the report each opened the user's paths again.

## Fix

`check` copies its jars to the temporary directory, and uses only those copies. If an original has changed, the commands of a
local campaign name the saved build. A SIGKILL of the JVM leaves the copies behind. Refusing a changed jar was rejected, because
it loses the finding.
