# A client that restarted after the last day of a mute submitted a second campaign

- State: fixed
- Found by: an independent model tester
- Test: `CampaignTasksIT.anExpiredMuteChangesTheKeyOfTheResumeLogButNotOfTheSubmission`

## Symptom

`check` was killed on a mute's last day, and the same command ran on the next. It started another campaign beside the first.

## Cause

The submission's key hashed which mutes were active on the day of the command.

## Fix

That key leaves them out. A campaign on a fleet keeps its start date, so a client that attaches gets the report that an uninterrupted one would get.
The key of a local resume log still has them, since a resumed campaign has a new start date.
