# Groups of findings

## Problem

Two planted bugs read as seven findings.

## Options

Each relation was applied to the findings of single mutants, and to the union of the findings of each pair.

| Two findings are related by | Groups a bug | Pairs that share a group |
|---|---|---|
| Nothing (46 development campaigns) | 1.70 | 0% |
| The first suspect | 1.41 | 4.2% |
| Any of three suspects | 1.17 | 12.5% |
| A symptom | 1.28 | 2.4% |
| The rule | 1.15 | 11.7% |
| The first suspect, or the rule and any of three | 1.20 | 6.1% |
| That, or a symptom. Chosen | 1.04 | 6.6% |
| The chosen one, on 40 later and longer campaigns | 1.27 | 9.6% |
| There, also two of three suspects | 1.25 | 10.4% |
| There, also four of eight suspects | 1.20 | 11.4% |

A finding is compared only with the most frequent one of each group. A transitive closure was not tried: Ratis has 76
signatures, and one common suspect would chain them.

## Mistakes

- Missing syncs were first never joined by their symptom, which split one method's two file roles.
- A run with two bugs gave one finding the other's symptom, and joined them. Only symptoms of a finding's own rule count now.
