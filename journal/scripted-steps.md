# Scripted steps that do not complete

## Problem

A step whose wait timed out was ignored. A sweep of the deciding case whose voter change was requested
while no node could lead passed on a mutant that the real case catches. Only steps that inject a fault
were judged.

## Options

| Option | Result |
|---|---|
| Judge every step, with the old timeouts | Rejected without a run: an election is steered by message loss and can be lost, and a night has 40,000 scripted runs. |
| Longer timeouts for all steps | Rejected: generated steps time out often and on purpose, and stored findings depend on those timeouts. |
| One `optional` flag on each step, set by generators, that decides both retries and judgement | Rejected: a search marks steps optional when it adds a fault, so the run with the fault would no longer share its prefix with the run that proposed it. |
| `Script(stepCount, strict)` | Chosen. `stepCount` decides retries and so the trace; it survives added faults, shrinking and files (`scripted_steps`). `strict` decides only the verdict. |

A step's first attempt is the old behaviour, so the three reference campaign digests did not change.
A finding file without `scripted_steps` has no scripted step, which is how every released one ran.

Steps that act at once (`crash`, `pause`, `burst`) do not wait for a node that is down. Waiting would
silently remove the overlap of two faults that the script asked for.

`transfer` is complete once a valid request is made. Waiting for the successor would remove the use of
crashing a node during the transfer.

## Wrong guesses

- `elect: A` followed by `isolate: B` looked safe. Once a new cluster needed all three voters until its
  first commit, 3,000 of 3,000 runs of such a script saved no write. The first scripted election now waits for that commit.
- The nightly script with 5% loss, slow disks and no pre-vote (harsher than the night) missed its
  install in 290 of 3,000 runs: B deposed the leader, whose successor had not compacted. Snapshots on
  A, C, D and F left 10 of 3,000, and a `catch_up` before them 14 of 4,000, so lag was not the cause.
  The removed voter E led once more and served B from its log. With a snapshot on E too: 0 of 5,000.

## The inconclusive night

The only crash step of a night that was required and not armed is the one that `fill` adds. It runs only
if the run had no crash, and draws a follower, which may have just stopped on an injected I/O error.
That step is now optional. The cause was found by reading: 1,500 runs aimed at it on the release did not reproduce it.

## The install phase

Taking the phase from the install claims alone would drop the download and the clean-up from sweeps, and
would renumber the calls that stored findings address. The claims now open the phase and hold it open;
the first chunk and the first append still widen it.

## Full-size runs without an install

With the stricter quorum after a restart, 21 of 3,000 nightly runs were not full-size, against a limit of 30.
All lacked an install: `fill` restarted the nodes and cut one off at once, on every attempt, so a group
of three saved nothing. A repeated attempt now first lets every voter take part in a commit.
The same campaign then had 13 such runs of 3,000.
