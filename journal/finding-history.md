# The history of findings, and the work list

## Problem

A baseline compared two nights. In a trial of the pages of 0.4.0, four of five tasks could be done; learning when a finding first appeared could not.
A first night on Ratis printed 2,200 lines for 25 groups. One known bug was spread over four groups, another was inside three and titled none, and a
`wrong-apply` was filed under the title of a stall. Nothing said which findings occur with default settings. Of 50 findings, 23 occurred once.

## Decisions

None of these options was measured; each was decided by what it would lose.

| Question | Chosen | Rejected |
|---|---|---|
| Where the history lives | In the output directory: each campaign adds one night to its baseline's file | A directory of all reports grows without bound, and a CI cache keeps one directory |
| Its size | 90 nights of counts, and 10,000 findings. The first night is stored with each finding, so it outlasts the counts | Dropping a fixed finding would make its return look like a first appearance |
| The coordinator | The ledger applies the same `History.addNight` to each finished campaign, in the transaction that ends it | Showing the newest campaign's `history.json` needs a chain of baselines, and an exception from retention |
| Which campaigns share a history there | Those with one target and configuration, but no gate | With one for each target, 800 merge checks a day would replace the nights |
| Merges and splits | One rule: an entry with a title is a group | Separate `merge` and `split` lists can contradict each other, and automatic groups have no stable id to name |
| "Default settings" | The library settings of the simplest run of any night | A search with default settings for each finding would cost a campaign each |

Shrinking has a budget, so a run may keep a setting that it does not need. The list therefore says "seen with", never "needs".

A rate counts the campaign's own runs. Masks lower the rate of a frequent finding, so it shows a trend and is no probability.
A finding that only a rerun shows has the rate "rerun".

A gate does not write a history, and its output is refused as a baseline: it skips the findings that its own baseline recorded on the old build, so a chain through it would lose them.
