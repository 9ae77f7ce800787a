# Runs of a correct server outlast their deadline, because each failed attempt prolongs the next

- State: fixed
- Found by: a soak of `raft-server` on a fleet
- Test: `ClientLevelTest.onlyLaterAttemptsInABareMajorityAllowForADiskBacklog`

## Symptom

18 of 28,822 runs of `raft-server` were errors, because they outlasted the time limit. A campaign with a run count stood still for over ten minutes
at one such run. The median run had 28,000 events, and the largest one that ended had 6.3 million.

## Cause

At claim level `CLIENTS`, each `settle` isolates a minority and requires service, in up to ten attempts. An addressed I/O error can stop a node during an attempt.
The restarted node then needs the isolated ones, so the attempt waits for its whole timeout.

That timeout included a bound on the disk's backlog, which grows with the calls so far. A failed attempt repeats its write each heartbeat interval, each time
with a new key, and every later `settle` reads all keys through each voter. So one attempt of 540 s added over 10,000 calls, and made the next failed attempt several times as long.

## Fix

Only the last five attempts allow for a backlog. Nine of the runs, each of which had taken minutes, now have 82,000 to 400,000 events. Six of the nine
no longer reach one of their addressed faults, so that is no exact comparison.

Ending an attempt at the restart was rejected: a bare majority that serves after a crash is where a lost write shows. Reusing the key of a refused write
was rejected too, since the later write would hide a refused one that took effect.

The same soak with another seed then passed 28,580 runs, of which the largest had 630,000 events.
