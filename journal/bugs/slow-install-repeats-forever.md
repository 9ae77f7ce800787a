# A follower with a slow disk installed one snapshot after another

- State: fixed
- Found by: an independent model tester
- Test: `BacklogTest.slowInstallIsNotRepeated`

## Symptom

With syncs of 600 ms, a follower installed 21 snapshots in 75 s and appended no entry.

## Cause

A follower answered nothing during an install. The leader took it for down, and compacted the entries after the snapshot.

## Fix

An installing follower answers each append request with a rejection that names no index.
