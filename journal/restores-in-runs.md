# Restores and several lost disks in generated runs

## Problem

Restores and several lost disks were 12% of a sample of public bug reports. No run reached such code: a library that threw at
every start from a backup passed 3,479 runs, and a script that rolled back all disks was inconclusive at its second step.

## Design

| Question | Chosen | Rejected, by argument and without a prototype |
|---|---|---|
| What is a restored cluster? | A second `Cluster` with its own model, in the same virtual time and trace | Swapping the disks of the same nodes: every check would have to forget its state, and no old process could run on |
| What does a backup hold? | The model keeps the digests of all legal states, and the first recovery of each voter must match one | Asking the adapter: that is a claim, and no evidence |
| Where do tools run? | In a process with its own virtual time. Steps arm their faults | As incarnations of a node: probes would recover half-restored disks, which no library promises to survive |
| Which crash points of a tool? | About one drawn call for each voter and restore | All of them in each run, which multiplies the cost of such a run |
| How does a target declare tools? | `getBackupTools`, with features of its own | Capabilities: an adapter that returns `EnumSet.allOf` would claim tools that it lacks |

Each tool's machine loses power when the tool returns, so a missing sync needs no luck. A trace with a restore and a gap is
inconclusive, since without an order no event can be assigned to a cluster.

## Detection

The default campaign, seed 1, one thread, once each on a busy machine. The author of the checks wrote these mutants, so this is no blind score.

| Runs to the finding | Mutants in `kinds/` and `guards/` |
|---|---|
| 6 | `restore-always-fails`, `backup-rename-not-synced`, `backup-deletes-previous-first`, `leftover-blocks-repeated-backup`, `export-changes-directory`, `export-omits-log`, `restore-marks-completion-first`, `restore-shortens-log-on-later-voters` |
| 37 to 68 | `restore-keeps-old-configurations`, `message-of-other-cluster-accepted`, `vote-request-of-other-cluster-accepted`, `directory-of-other-cluster-accepted`, `backup-checksum-ignored` |
| 201 to 494 | `backup-without-new-entry`, `quorum-allows-for-one-old-disk`, `backup-stream-not-verified`, `export-prefers-longest-log` |
| 1,138 | `backup-may-end-between-entries` |

Three later mutants passed 6,000 runs: `backup-copies-one-buffer`, `restore-writes-one-batch` and `export-mixes-clusters`.
Allowing restores in the runs with a large size had not helped the first two. The template now writes a command of 1.1 MB
itself, and restarts the earlier cluster to raise its term. With a restore in every run, the three then took 6, 10 and 34 runs.
The default campaign found the first two after 209 runs, and had not found the third after 1,453.

## Cost

2,000 generated runs on one core took 105.2 and 105.0 CPU seconds with seeds 1 and 2. With `faults.restore_percent: 0` they took
99.3 and 98.9, so restores add 6%. The time to detect the earlier mutants was not measured.

The good library passed 16,208 runs of profiles that favour restores or several lost disks, and 8,000 with the default shares.

## Wrong guesses

- **Only past voter sets limit the lost disks.** One run in 24,842 stalled: a change to four voters was requested before two of
  them lost their disks, and took effect afterwards. A requested set now counts as in force, and a later request waits until the nodes have caught up.
- **A repeated export can reuse its mounted directories.** They kept the locks of the crashed attempt, which failed 361 of 1,500 runs.
- **Restored entries allow damage at once.** Damage before the first election left a trace without a quorum.

## Other libraries

SOFAJRaft documents `JRaftUtils.bootstrap`, which creates a node from an application's state. Its adapter needed one addition
to the interface, the library's settings. In 235 runs with a restore it broke none of the new rules.

## Not covered

- An online backup that is always refused, unless the target declares `STEADY_STATE` ([a later test](blind-restore-score.md)).
- An export of a running or damaged directory, and a start on a half-restored one.
