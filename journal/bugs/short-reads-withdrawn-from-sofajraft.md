# The default campaign did not shorten the reads of SOFAJRaft

- State: fixed
- Found by: a review of the journal
- Test: `MissedBugsIT.defaultCampaignShortensReadsOfSofaJraft`

## Symptom

The default campaign could not find S26, in which a follower installs part of a snapshot.

## Cause

`SHORT_READS` was [withdrawn](../adapter-variety.md) because S26 had ended 27 of 260 runs.

## Fix

The target declares the capability. A baseline from an earlier release can get S26 as a new finding, and the runs that it ends find nothing else.

`CLOSES_DELETED_FILES` stays off for Kafka. It closes a deleted segment only after a minute, so that check gave a
[false alarm](../older-releases-and-hidden-bugs.md).
