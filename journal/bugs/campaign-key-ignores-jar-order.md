# A campaign's key ignored the order of its jars

- State: fixed
- Found by: a code review
- Test: `CampaignTasksIT.theKeyCoversTheOrderOfJarsButNotTheirPaths`

## Symptom

Two class paths with the same jars in another order had one key. If two jars had an entry of one name, a campaign could thus resume, or
attach to, the results of other code.

## Cause

The key covered the jars only through the build id, which sorts their entries.

## Fix

The key also covers the content of each jar, in class-path order. The build id is unchanged, since findings store it.
