# Stops, upgrades and resources

## Problem

Three bugs from public reports survived every campaign: a clean-stop marker that outlives a truncation, partial snapshots
that are never deleted, and a format that rejects the previous release's files. None needed a better crash point. The
simulator never stopped a node, never ran two builds, and never counted files.

## Decisions

**A clean stop is a `crashed` event without a power loss.** A `Stopped` event was the first plan. The model would treat the
two alike, since a stop promises no sync, and a new type changes the stored trace format. The cost: a diagram labels the exit
like a kill. The stop's storage calls get their own phase, so that the search sees them as new contexts.

**An upgrade is a step that switches the next start, and restarts nothing.** Every existing way to restart (stop, kill, power
loss, an I/O error, a crash in recovery) then combines with it. The same holds for `reconfigure`, which spells out its value
so that a finding file needs no list of choices.

**Messages between builds go through the library's wire format.** Copying payloads by reflection would need no adapter code,
but it would hide the incompatibilities that a rolling upgrade meets. An adapter without a codec upgrades all nodes at once.

Two mistakes, both found by running it:

- Probes recovered on the build under test while the node was still on the earlier one. With the format mutant, 9 of 60 runs
  were inconclusive. A crash point now carries the build and settings of the node's next start: 0 of 200.
- The earlier build was instrumented for coverage with its own site numbers, which were looked up in the other build's table.
  About every second cold campaign on 32 threads threw inside the library. Earlier builds now have no coverage.

**The leak rule measures growth, not size.** Options:

| Option | Why not |
|---|---|
| A fixed limit on files | Any limit is wrong for some library, and a leak needs as many cycles as the limit |
| Cycles without writes | A restart or an election appends an entry, so the log still grows |
| A fault-free control run, excusing whatever grows there too | It excuses snapshots that are never deleted |
| A fixed set of cycles | A marker pair repeats any steps, in scripts too, and shrinks like any steps |

Chosen: repeat twice, and double up to 128 repetitions only while the extrapolated growth exceeds what the declared retention
explains. A good library mostly stops after two. Kafka bounds its log by size and age, so the rule needs a declaration.

The first version raised one alarm on a legal variant, `log-gap-covered-by-snapshot`: a node that only ever installs
snapshots kept one old segment for each. Its own next snapshot deletes them, and the cycle's request was a no-op because the
installed snapshot covered everything. Each repetition now writes first. The price is that such leftovers are legal.

217,492 runs of the good library then gave two alarms, and ten legal variants gave 15 more, all from this rule:

- A crash armed in each repetition interrupted the cycle's own snapshot, which the snapshot step counts as complete, so the log
  was never compacted. The same step accepted an installed snapshot. The cycle now requires an own snapshot in one incarnation.
- `log-gap-covered-by-snapshot` deletes nothing until it has more entries than it retains. Later repetitions now save that many.
- With a cycle in every run, 2 of 10,000 runs of that variant still raised it, under a crash in each repetition. Later repetitions now
  also wait until the usage is stable, so that the crash cannot cancel queued deletions.
- The variant with 40 leftovers gained one in every third repetition, and had not reached its bound after 64. The slack rose
  from 8 to 48, and bytes in further files are judged by their count. A leak of less than 0.8 files a repetition is now missed in that run.

Healing and compacting after every repetition hid two kinds: a log that is held for a peer that stays away, and a descriptor
for each segment. `heal: false` and `compact: false` were added after two such mutants had been scored as misses.

The ordinary shrinker pins armed faults to addresses, which gave 138 faults and 70 steps for one leak. `LeakShrinker` leaves
them as steps; the first leak that it shrank had five.

**Damage to synced data** excuses a stop and waives progress, so `corrupt` is drawn a quarter as often as each other model,
and never for full-size runs. Turning it on showed that the variant `alternating-hard-state-files` lost a vote when its renamed
copy was damaged. That was the variant's fault, not the rule's; it now renames three copies. (Two still lost a vote in 7 of 10,000 runs, when one was unsynced and the other damaged.) Damage to its last write in place
would still go unnoticed, and the model spares that write because it looks torn.

## Cost and reach

Before the leak rule was made stricter, with `faults.cycle_percent` at 4 (now 6), on virtual machines:

- 59 other mutants, two seeds each, a cap of 60 s: the geometric mean of search time was 10.7 s with these faults and 9.8 s
  without (`--variants recovered-state,no-life-cycle`).
- Four reported mutants that the blind campaign had missed, 10 seeds, a cap of 130 s, no longer blind:
  `recovery-checks-segments-against-current-size` 10, `full-segments-stay-open-until-compaction` 10,
  `snapshot-not-resent-after-disk-loss` 6, `stalled-transfer-blocks-compaction` 4. The last two need an install, which only
  small segments provoke, and then the same leader throughout.

`check --upgrade-from` with the library of 0.1.0 passed 35,909 runs after the fixes, but for the wait for stable usage.

## What it found

- `raft` could not start on a full disk even when a superseded snapshot took the space, because recovery wrote a segment
  before it deleted that file. It now deletes first. With no such file it still needs one segment of free space; a node that
  cannot write could not vote or acknowledge anyway.
- Kafka, 300 runs with stops and 300 with resource limits, other storage faults off: the symptoms of K11 and K20, and one
  false claim by the adapter. A leader that stopped before its first append reported its new epoch for an older record.
- MicroRaft, 500 runs with stops: two stalls. One recurs with a kill in place of the stop; in the other the leader falls
  behind in applying, as in M5. These attributions are model-labelled, from symptoms and one trace.
