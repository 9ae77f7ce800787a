# The mutant catalogue

## Problem

A checker that raises no alarm proves nothing until it is shown to catch real bugs. The catalogue
has to be fair: a mutant that announces its own bug measures the model's arithmetic, not the search.

## Patches, not switches

Bug switches inside the library would build faster, but the shipped library would carry 27 ways to
lose data, and users could not add a bug without editing it. A patch builds into its own jar in a few
seconds with plain `javac`, and several patches combine. The cost is that patches go stale when the
library changes; `mutants/verify` fails then.

## What a mutant tells its listener

Most of these bugs can be written in two ways. `ack-before-log-sync` can acknowledge without a
durability notice, which the model rejects at the first message, with no crash. Or it can give the
notice early, which only a power loss and a real recovery expose. Real libraries do the second: they
believe that the data is safe. The catalogue takes the believing form wherever one exists:

| Mutant | Form that needs no crash | Form chosen |
|---|---|---|
| `ack-before-log-sync` | Reply without a notice | The notice precedes the sync |
| `overlap-truncated-then-rewritten` | Report a truncation of matching entries | Only the file is truncated and rewritten |
| `durable-index-not-lowered-on-truncate` | Keep the old mark and reply without a notice | A late notice vouches for the new entries |
| `self-vote-not-durable` | Request votes before the notice | The notice is given, but the encoder drops the own vote |

## Scenarios that missed at first

Every mutant has a scripted scenario, to show that it is harmful whatever the search does. Two first
drafts passed on their mutant:

- `durable-index-not-lowered-on-truncate` stalled the deposed leader's log and then healed it. But a
  node holds back its replies until its new term is durable, and that write waits behind the stalled
  one, so the leader never got past probing. The replacing entry must arrive with the new leader's
  very first request. This is also why the mutant is among the slowest to find.
- `vote-write-error-ignored` aimed the I/O error at the next hard-state write, which turned out to save
  a peer's storage stamp and not the vote. The vote's own write then repaired the file.

## Which are hard

In the first default campaign (seed 1), 21 of the 27 fell within 16 runs. The others:

| Mutant | Runs | Needs |
|---|---|---|
| `suffix-truncated-front-to-back` | 48 | A conflict that spans segments |
| `compaction-after-failed-snapshot-save` | 136 | An I/O error at one of two calls of a snapshot |
| `vote-write-error-ignored` | 200 | An I/O error in a vote's write, then a restart before the next write |
| `durable-index-not-lowered-on-truncate` | 737 | A write stalled across a whole election |
| `late-snapshot-discards-acked-suffix` | 2,021 | A snapshot sent to a node whose log contains it |
| `mid-log-damage-treated-as-tail` | not found in 3,571 | The opt-in `corrupt` model, under which it is found |

The difficulty in the public reports predicts this badly. Bugs that take two faults to lose data, such as
`vote-term-and-candidate-split`, fell in the first 8 runs, because the read-back after one crash already
shows the wrong state.
