# Are the stated repair and disk model true?

`benchmarks/stated-causes` edits a finding's file and replays it. Under the stated disk model the run must break the finding's rule, and with the stated repair it must pass.

## Results

The disk model was true for all 230 findings that were tried. The table counts the findings that state a repair.

| Findings | Model tried | With a repair | Passes | Passes without the I/O error | The same finding | Another finding | Undecided | No file can express it |
|---|---|---|---|---|---|---|---|---|
| Ratis | 37 | 21 | 11 | 2 | 4 | 1 | 0 | 3 |
| SOFAJRaft | 18 | 11 | 4 | 5 | 0 | 2 | 0 | 0 |
| jgroups-raft | 28 | 16 | 7 | 0 | 1 | 3 | 0 | 5 |
| ZooKeeper | 26 | 17 | 14 | 0 | 1 | 0 | 2 | 0 |
| Kafka | 13 | 13 | 10 | 1 | 0 | 0 | 0 | 2 |
| MicroRaft | 4 | 4 | 3 | 0 | 0 | 0 | 0 | 1 |
| All six libraries | 126 | 82 | 49 | 8 | 6 | 6 | 2 | 11 |
| Mutants | 104 | 58 | 43 | 6 | 0 | 1 | 1 | 7 |

The libraries' findings are those of `check --target T --seed 7301 --time-limit 2m --threads 3` at commit c4ef4eb8. Of Kafka and MicroRaft, only those with a repair were tried.
The mutants' findings are those of the campaigns and scenarios of `mutants/verify` at commit ebb0fdad.

## The same finding

In all six cases, the script's edit was not the stated repair.

| Count | What the edit missed | With the correct edit |
|---|---|---|
| 3 | Ratis renames the file to another role before the crash | They pass with that role's mask |
| 2 | The file's `unmask-node` mask ends every mask of the crashed node, also the added one | ZooKeeper's passes. That of jgroups-raft ends at the second cause that its run states |
| 1 | The causal rename is not among the last eight | It passes with a crash before the rename that follows the first failed write |

## Another finding

Four runs of Ratis and jgroups-raft end at a finding with another mechanism, which the same campaign also reports.

**The two of SOFAJRaft stated a wrong cause.** Each named a crash window after the rename of a received snapshot, whose bytes are already damaged.
With the stated repair, the node restores damaged bytes later. The first was also replayed without any crash, with the same result, and it passes without short reads.
The trial without the crash had still crashed, which is [fixed](bugs/unmasking-cancels-attribution-trials.md). The table predates that fix.

The mutant's run ends at a deleted file that stays open. Its patch does not close a snapshot that fails to verify.

## Undecided and inexpressible repairs

The three undecided runs did not reach a later fault of their file.

The mutants' seven are false claims, and a file has no address for a claim. Each was replayed on the unpatched library instead, and six pass.
The seventh never makes the fourth write, at which its crash is addressed, and passes with a crash at the only one that it makes.

Of the libraries' eleven, one was examined. A `skip-file-faults` mask had suppressed the moved crash, and without that mask the repair passes.
