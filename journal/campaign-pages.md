# Campaign pages

## Problem

The live page was the report's template over one coordinator's planner. It vanished with the plan, printed the checks of a finished
campaign, and knew nothing of workers.

## Options

1. **Rebuild a plan for each page.** It needs no new table, but reads every result of a night. Not built.
2. **A snapshot in the ledger, once a second.** Chosen. Any coordinator serves it, and its age shows that none is planning.

A coordinator cannot give a verdict: it confirms no finding and knows no baseline or mute. So a stopped campaign has a state but no
verdict until `check` uploads its report, which is served in a sandboxed origin.

Workers are counted by id in the ledger. Adding up each coordinator's count would count an idle worker, which tries them in turn, several times.

The first screenshots at 390 px broke the state over two lines, left the figures in ragged columns, and showed a control character as a box.
