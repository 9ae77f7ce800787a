# `verify-target` did not compare the texts of failures

- State: fixed
- Found by: a review of the journal
- Test: `FailureTextComparisonTest`

## Symptom

The check of determinism passed two runs of one seed whose failures had different texts, such as the value of a static counter.

## Cause

An exception of SOFAJRaft 1.3.2 had an identity hash in its text, so the whole text was [left out](../older-releases-and-hidden-bugs.md).

## Fix

The check leaves out only identity hashes, and the numbers in the names of lambda and proxy classes. It passes on the bundled library,
MicroRaft, Kafka, SOFAJRaft, jgroups-raft and Ratis.
