# `--time-limit` does not end a run that is busy in a workload's code

- State: open
- Found by: an independent model tester
- Test: none yet

## Symptom

A run with 70,003 service clients went on for minutes after the campaign's limit.

## Cause

Not diagnosed. The run still recorded events, so it probably never looked stuck.

## Fix

The number of clients is now bounded, which ends that case alone.
