# A page for each finding

## Problem

`report.html` held every finding, about 100 kB each on Ratis. On a fleet, 300 findings gave a page of 30 MB in 12 CPU seconds, 550 gave 55 MB,
and 700 [failed the campaign](bugs/many-findings-cost-the-verdict.md). Three minutes on 200 workers already give 186. Twelve findings
made a page of 85,000 pixels on a phone. The index showed one title for each group, which hid two data losses under other causes.

## Options

| Option | Verdict |
|---|---|
| Compress the page, or raise the upload limit | The last merge and the browser still handle 500 MB at 5,000 findings |
| Render the pages in the client | The coordinator would serve none, and a campaign must reach its report without a client |
| Render a page in the Confirm task | The evidence would be stored twice: by Shrink for Confirm, and again as the page |
| Render it in the Shrink task, and list it once it is confirmed | Chosen |

A page thus cannot show what changes until the end: run counts, profiles, the comparison with the baseline and mutes. These are in the index.
A `StoredText` is a string in one process and a hash on a fleet, so both use the same code, and merges pass on only hashes.

Four more steps grew with the findings, or with their square. I changed them together, and did not time each:

- The terminal report and `junit.xml` read every finding's explanation. They now explain the first 100.
- Grouping compared each finding with every group, once for each of six readers. It now compares only those that share a method or a symptom.
- The client searched each report once for each finding's path, and now makes one pass.
- The client held all files in memory, and now writes 500 at a time.

## Measurements

A real Ratis campaign gave 15 findings. I copied them in the stored state under new ids, with distinct suspects and symptoms so that nearly each is a group,
and let one new worker with one core make the last merge. The machine was overloaded; each figure is one run.

| Findings | State | Verdict, with the worker's start | `check` has written all files | `report.html` |
|---|---|---|---|---|
| 15 | | | | 6,500 pixels on a phone |
| 700 | 0.8 MB | 14 s (before: none) | 23 s | 0.5 MB |
| 5,000 | 6.0 MB | 30 s | 61 s | 2.9 MB, which Chromium shows in 0.74, 0.77 and 0.90 s |

I also copied the findings in a live campaign on two workers, as its time limit passed. With 5,005 findings it had its verdict 54 s after the limit,
and `check` had written all files after 120 s. Ordinary merges took 1.5 to 3.4 s. The last took 42 s, so a second worker repeated it in vain.
Shrinking had nearly ended at that limit; a finding that is new in the last seconds adds its own shrinking.

The copies share their artifacts, so the coordinator served them from its cache.
The state still holds each finding's cause and file, and every merge rewrites it. A result may have 32 MiB, so about 25,000 such findings would fail a campaign.
