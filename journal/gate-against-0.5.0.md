# The merge gate against 0.5.0

Does the gate blame no more harmless edits, and catch no fewer regressions, than 0.5.0? In total yes, but one stall is caught less often.

## Method

0.5.0 and commit 40c52eb1 ran alternately on 32 idle cores, each with its own program, library and patches, and both with the later script:
`benchmarks/gate/run PAIRS --runs 200 --jobs 15 --threads 4 --seed SEED`, with `JAVA_OPTS=-Xmx7g`, no history, and a timeout of 285 s a round.
The three rounds had the seeds 31011 to 31013. Round `r`, from 0, omitted the pairs of `benchmarks/gate/raft.txt` whose index within their kind is `r` modulo 3.
So each of the 43 pairs ran with two seeds.

## Result

| Gates | Version | Exit status 4 | 3 | 1 | Timeout |
|---|---|---|---|---|---|
| 32 of harmless edits | 0.5.0 | 30 | 0 | 2 | 0 |
| | 40c52eb1 | 28 | 3 | 1 | 0 |
| 22 of removed bugs | 0.5.0 | 20 | 2 | 0 | 0 |
| | 40c52eb1 | 22 | 0 | 0 | 0 |
| 32 of regressions | 0.5.0 | 5 | 1 | 25 | 1 |
| | 40c52eb1 | 5 | 1 | 26 | 0 |

Both caught 25 of the 31 regressions whose gates ended on both. The timeout was `compaction-ignores-snapshot-in-flight`.

## Pairs that are worse or blamed

These repeats ran with two threads on a busy machine, with 0.5.0 and commit 4d96864e.

- **`transfer-flag-survives-step-down`** is worse, and the cause is unknown. With the seeds 31011, 31012 and 31021 to 31023, 0.5.0 exited with 1, 4, 1, 1, 1,
  and this version with 4, 3, 3, 1, 1. With 31024 and 31025, which only this version finished, it exited with 3 and 4.
  Variants that blame the new build were 20% to 67% in three comparisons of 0.5.0, and 1% to 7% in four of this version.
  Two of those four had only 5 and 2 of the 12 seeds that blame needs. No trial separated the checker's change from the library's.
- **`files-linked-and-prefetched`** went from 4 to 3 with both seeds, because the library changed. Since 0ba4c9a0 it replaces a shortened segment by a rename,
  so an old bug's crash window follows the rename of a file to which this edit gives another name.
  On the later jars, the program of 0.5.0 is also undecided with both seeds. On the jars of 0.5.0, the later program is undecided with one of the two.
- **`live-files-hard-linked`** got all three blames. A repeat of one on each version blamed a `FileAlreadyExistsException` in the added code,
  which is [a real failure of that combination of patches](merge-gate.md#trial). The later version finds it with the other seed too, and leaves it undecided.

## Limits

The pairs are not blind, and cover only the bundled library. The two versions draw different runs from one seed, so a difference of one or two gates can be chance.
The sample cannot show one wrong answer in 100.
