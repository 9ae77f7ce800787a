# The merge gate: did this change add a bug?

## Problem

Every real library has old bugs. On Ratis, with all 50 findings of a campaign muted, a gate of 100 runs rejected a correct one-line fix with five
unmuted findings, of which at least three occur on the old build. The next night had 23 "new" findings.

## Rules tried on a prototype

The old Raft build had four mutants, in 0.1% to 13% of 1,000 runs. There were 21 harmless edits and 19 regressions of it and of MicroRaft 0.9, each with one campaign of 200 runs.

| Gate | Harmless: blamed | Undecided | Regressions: blamed | Undecided | Passed |
|---|---|---|---|---|---|
| Mute every signature of the old campaign | 3 | 0 | 19 | 0 | 0 |
| The same, from only 200 old runs | 10 | 0 | 19 | 0 | 0 |
| A sequential test of the failure rates of variants | 2 | 10 | 11 | 8 | 0 |
| Does the old build show the signature at all? | 0 | 0 | 16 | 3 | 0 |

Rates blame legal edits. Such an edit really changes the rate of an old bug, and shrinking fits a scenario to the new build. With
`leader-syncs-before-sending`, an old bug failed 34:8 and 15:1 (new:old). Another shrunk run of it failed 12:0, and in none of 600 further variants on the
old build, although the old campaign had that signature 133 times. No significance level corrects that. Release 0.2.0 had tried a count of variants too: see
[hidden-bugs.md](hidden-bugs.md).

The last rule was chosen after seeing these pairs. It did not decide Ratis: variants reproduced ten findings once in 81 tries on their own build.

## Design

Each step is a task, and each depends only on sums of earlier ones, so threads and workers do not change a status.

1. The Shrink task first replays the finding's runs on the old build. A finding that shows there is not shrunk.
2. Rounds of 1, 3, 8 and 16 batches run 32 variants each on both builds. Each build places the faults at its own storage calls.
   Blame needs two rounds, so that the old build gets 128 variants even if the first twelve all fail on the new one.
3. If a finding is still unknown on the old build, the campaign is repeated there with three times the runs. The 12:0 above shows why variants are not enough.
   Only a suspicious change pays for it, and it stops once it has shown every finding.

Three cases would blame an old bug although no run of the old build has its signature:

| Case | Answer |
|---|---|
| A renamed method changes the signature | The same trace with a violation on the old build counts as the finding |
| A fix uncovers a bug that the fixed one had hidden | An old run that ends at another bug is repeated with that bug's masks. If it has none, the pair is discarded |
| The builds diverge, so that the old one ends at the hiding bug in other variants than those that fail on the new one | No blame if findings that the new build lacks end a quarter as many old runs as there are blaming variants |

Rejected:

- **Mutes in a gate.** A night's pattern such as `no-progress: *` would let a regression exit with 4.
- **`--fail-fast`.** It would stop at the first old bug.
- **Rerunning every finding of the baseline.** One that was recorded on the old build can only be pre-existing. The others are rerun, which catches a reverted fix.
