# `check --attach` of a campaign of 0.2.0 writes no `summary.json`

- State: open
- Found by: an independent model tester
- Test: `known-bugs/migrated-attach-writes-no-summary/repro`

## Symptom

The command exits with the campaign's verdict, but its directory has only `report.html` and an empty `runs.ndjson`.

## Cause

In 0.2.0 the client wrote the other files, and the ledger stored only the report.

## Fix

None. The summary needs the shrunk findings and the checks, which that ledger lacks, and a partial one would be taken for a
baseline. Exit status 3 would hide a verdict that is right. The command says that only the report exists.
