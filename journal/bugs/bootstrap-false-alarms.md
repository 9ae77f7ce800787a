# Correct ways to bootstrap a group were violations

- State: fixed
- Found by: an independent model tester
- Test: `TraceStartTest.acceptsABootstrapOnOneNode`

## Symptom

A bootstrap on node C alone, empty first disks, and an initial snapshot each raised an alarm.

## Cause

The first pass reported before it had read the formatted node. Incarnation 1 ignored `disk_origin`. A formatted snapshot's entry
was never defined.

## Fix

A first pass with a violation is repeated with the exemptions of all nodes. A first start on a disk that is not `retained` may
lack the voters. A formatted snapshot defines its entry.
