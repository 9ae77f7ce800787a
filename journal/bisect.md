# Bisecting across refactorings

## Problem

`replay --bisect` moved a finding's last fault by up to 32 calls. It had never met a history. On the first five of
`benchmarks/bisect/run` it found three. One miss skipped 28 commits, because an earlier fault named a file that was renamed later.
The other called a bad commit good.

## Variants

A variant places each fault in turn: it runs with the faults so far, and draws one of the node's calls by its similarity to the
recorded one. Most variants also have another seed. A good commit costs 1,000 variants, about 10 s.

| Change | Result |
|---|---|
| Variants instead of neighbours | 14 of 16 catalogue mutants |
| A kill before a write may become a power loss after it | Found `torn-tail-treated-as-fatal`. A later commit had split each write, so its shrunk finding needed no power loss. With the power loss before the write, the 860th variant showed it; after it, the 22nd |
| A fault follows those before it | Found `vote-write-error-ignored`. A later kill had often preceded the error, so only 82 of 1,000 variants of a good commit passed; then 919 |

Seven further catalogue mutants, run before the last change, gave six. The miss is `config-not-rolled-back-on-truncate`: its finding
had kept 39 steps and 18 slow calls, and ten commits were skipped before the trial was stopped. Dropping the faults that find no call
would turn those skips into good, which nothing would justify.

Not every kill becomes a power loss: in a library with a standing missing sync, every commit would then be bad.

The benchmark's first version padded records in the reader only, and the campaign found that bug in place of each mutant.
