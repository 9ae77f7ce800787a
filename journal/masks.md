# Masks for every kind of cause

## Problem

Half of Kafka's default runs ended at a violation. With those muted, a quarter still did: a mask could only allow a failure, or
cancel a fault at a storage call. A crash between tasks, a full disk and a wrong voter set had none.

## Options

| Option | Result |
|---|---|
| Go on after the violation, and exempt the node from the rules | Not built. A node with wrong voters or a hole misleads its peers, whose violations would be new findings |
| Choose other faults, and relax no rule | Built. The masked run is one that production can have, so it cannot raise a false alarm. 10,000 runs of the bundled library with random masks of the four new kinds passed |
| Cancel one failed call | Too narrow: a full disk fails the next call, and the next incarnation's. The mask covers one node and phase |
| Cancel the power loss of a missing sync | It costs a crash, and a mask for each. Treating the file role as synced keeps all crashes |
| Kill a node before the task in which it breaks a rule | Built; it clears wrong state in memory. It fails where the restarted node repeats the task, as when K4 follows an install: 4 of 1,037 runs, the largest remainder |

In a first sample, 245 of 248 runs passed.

## Mistakes

- A probe ignores masks, but its confirmation inherited them, which undid the loss that it had to repeat. The 254th run was
  inconclusive. Masks now end at that crash.
- A run that reached its end took the verdict of a probe's muted finding. It now keeps its own. Part of the gain is this
  change of counting, whose share was not measured.
- Seeds in a corpus kept their masks, so an allowed failure could outlive its mute.

# Automatic masks

## Problem

Masks needed a mute, and each cost a repeated prefix and an attribution: about 3 CPU seconds a run on jgroups-raft. Without
them, 118 of 120 runs of jgroups-raft and 68 of 120 of Ratis ended at a violation.

## Options

A mask now names a file role or a call site, not a node or an instant, so a later run starts with it. Commit f044a943 has four
kinds. Each row is one set of fresh runs without probes, on equal seeds.

| Target, runs | Masks | Signatures | Violated | With an install |
|---|---|---|---|---|
| jgroups-raft, 250 | None | 19 | 240 | 89 |
| | Synced files | 21 | 213 | 135 |
| | And no errors on a role | 21 | 213 | 135 |
| | Synced files, and no crashes at a site | 22 | 145 | 188 |
| Ratis, 300 | None | 25 | 185 | 163 |
| | Synced files | 25 | 101 | 204 |
| | All four | 26 | 92 | 205 |
| Kafka, 1,000 | None, or synced files | 14 | 414 | 794 |
| | No errors on a role | 12 | 367 | 812 |
| | No crashes at a site | 14 | 403 | 800 |
| | An allowed failure | 15 | 279 | 836 |
| Kafka, 1,500 others | None; an allowed failure | 14; 15 | 628; 405 | 1,183; 1,241 |
| MicroRaft, 1,500 | Any; no signature was frequent | 6 | 49 | 1,424 |

A difference of one signature is one run, so the counts are weak evidence. Synced files stay: Ratis's 25 signatures took 142 s
instead of 215 s. Skipped crashes stay for the installs. Skipped errors lost signatures. An allowed failure gained one twice,
but relaxes a rule: it counts a violating run as passed, and can stall the cluster. Both were removed in 29dc6589.

## Mistakes

The real search first reached an install in only 37% of jgroups-raft's runs, not 75%.

- A run whose probe violated took the situations of the shorter confirmation, and probes confirmed what the masks avoid.
  Fixing both changed nothing (36%), although 45 signatures became 51.
- Over half of the first 256 runs only repeated a violation that their parent had reported. Without them, and with errors
  skipped at a masked site too, it was 45% of 500 runs, and 56% of 1,500.
- Most of what remains are protocol bugs and windows that any restart shows. Ratis is limited by its log purging: in one
  campaign, only 47% of the runs without a violation reached an install.
