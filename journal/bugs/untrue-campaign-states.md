# Pages and commands described campaigns untruly

- State: fixed
- Found by: an independent model tester
- Test: `FleetIT.findsMutantOnWorkersAndStopsThemOnExit`, `FleetIT.workerSendsItsResultsAndReleasesItsLeasesOnSigterm`, `FleetIT.neverPassesWithoutWorkersOrResults`

## Symptom

A campaign was "running" at 60 of 60 runs, and a confirmed finding had the message of an unshrunk run. A page blamed other
campaigns for paused workers.

`fleet list` printed `running` for a stalled campaign, and `fleet cancel` printed `stopped` for a finished one.

After `--attach` with another `--output`, replay commands named the first directory. With an unknown id, `--attach` moved the
earlier report.

## Cause

Each was derived from a value that only usually agrees with it, such as the ledger's state for the page's.

## Fix

A completed search ends the search, so a fleet's `elapsed_seconds` covers the search alone, with or without a time limit. The page
takes a confirmed finding's message and seed from the shrunk run. Its text for a queued campaign names both causes, since the
ledger cannot tell them apart for 15 s.

`fleet list` prints the page's state, and `fleet cancel` reads the state after its request. The client rewrites the paths in each
report with that format's quoting, and checks the id before it moves anything.
