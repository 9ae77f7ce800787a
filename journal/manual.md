# Shortening the manual

## The problem

The manual of 0.4.0 had 53,168 words, and tables held 53% of them. They listed every case and explained little. Moving the lists of findings to
`examples/findings/` and rewriting some pages brought it to 40,189 words, with this release's features. The goal was 30,000. All counts are from `wc -w docs/*.md`.

## Options

| Option | Result |
|---|---|
| Pack sentences | Rejected. The worst sentences of 0.4.0 came from it |
| Move text to other Markdown files | Rejected: a reader has as much to read |
| Print only the first sentence of each generated description | Rejected without a trial. The first sentence of `check_steady_state` is "Ends all faults" |
| Drop ranges from the generated tables, show defaults beside each step's parameters, and move scripts to a guide | `configuration.md` fell from 5,915 to about 4,500 words. The schema has every range |
| Replace tables of cases with their rule | Most of the gain: `fleet.md` from 1,874 to 694 words, `trace-format.md` from 1,855 to 968, `tasks.md` from 1,088 to 402 |

The result had 28,600 words. Little had to move: the class comments already gave most reasons and constants, so the pages had been a second copy.
The method of mutation testing went to its script's `--help`, and the unclear fields of `summary.json` to `SummaryWriter`.

The cost is that the reference is no longer complete in one place. The optional trace events, the capabilities and the operations of `RaftNode` are now described only in their Javadoc.

## What running the examples found

The first example of a script was inconclusive, in 84 of 100 runs. It armed a crash in an install, but made no write, so there was no install. It also did
not wait for one, so `settle` cancelled the fault. `ConfigReferenceTest` now parses every script of the manual. That would not have caught this mistake: only a run does.

A first draft linked to `LossKind.java` for the classes of loss. The release does not contain that source, so the table stayed.
