# A blind score on restore bugs

## Problem

The author of the [restore checks](restores-in-runs.md) also wrote all their mutants. The goal was five of six bugs that someone else plants.

## Method

An independent model tester restated six public reports in `mutants/restore-reports/`. It had read the library and
[the manual's page](../docs/restore.md), which lists the checks, but no code of the checker and no other restore mutant.
The patches were committed before the first campaign. Each got one, on 4ed21685, on three cores of a busy machine, with a limit of 300 CPU seconds:

    ./crashpoint check --fail-fast --seed 880417 --library "$(mutants/build PATCH)"

## Result

The default campaign found six of six. The CPU time includes the JVM's start and the shrinking.

| Mutant | Report | Runs | CPU seconds | Finding |
|---|---|---|---|---|
| `backup-directory-not-synced` | ClickHouse 111320 | 2 | 7.7 | `backup-lost` |
| `restore-in-place-keeps-newer-snapshot` | dragonboat 79 | 2 | 7.5 | `wrong-restore` |
| `export-ends-at-stored-commit-index` | etcd 20055 | 22 | 11.8 | `wrong-restore` |
| `restore-marked-complete-before-log` | dittofs 810 | 22 | 14.2 | `cannot-restart` |
| `stamp-notice-skips-cluster-check` | etcd 15548 | 22 | 18.0 | `no-progress` |
| `incomplete-stream-saved-as-backup` | Vault 12168 | 92 | 20.2 | `backup-tool-failed` |

All six campaigns had the same seed, whose second run has a restore, so the run counts are not independent.
Three of the bugs turned out to resemble mutants in `kinds/`: `backup-rename-not-synced`, `restore-marks-completion-first` and `backup-stream-not-verified`.

The good library passed the first 200 runs of that seed.

## What reading the checker found

The score showed no gap. Scripts aimed at the code, and a campaign on SOFAJRaft, showed four:

| Bug | Wrong answer |
|---|---|
| [An online backup was never required](bugs/online-backup-never-required.md) | False pass |
| [A refused export could destroy the backup](bugs/refused-export-may-destroy-backup.md) | False pass |
| [A withheld voter change](bugs/withheld-voter-change-blamed-on-library.md) | False alarm, and false pass |
| [A throttled download](bugs/throttled-download-of-large-command-is-a-stall.md) | False alarm |

The withheld change raised no alarm on the good library in 36 scripted runs. It needed `legal/repaired-node-not-reported-eligible`.

SOFAJRaft broke no restore rule in 581 runs with `faults.restore_percent: 100`. Another of its stalls shrank to `restore: C` and
`change_voters: A`. That stall also occurs on a group of one voter without a restore, and matches the known bug S27.

With `faults.steady_state_percent: 100`, the new requirement of a backup raised no alarm in 2,728 runs of the good library or 144 of SOFAJRaft.

## Not built

- **A start on a half-restored directory.** A node may refuse it, or start empty or complete. No feature of `BackupTools` promises more, so a rule needs a new one.
- **An export of a running directory.** Tools get copies of one instant, which equal crashed directories. A real test needs a tool that runs while the node writes.
