# One lane of growing rounds

## Problem

A campaign's results must not depend on the number of workers, so a run may use only what closed
rounds have learnt. Small rounds give one core quick feedback; large rounds keep 1,000 workers busy.

## Options

1. **Two lanes**, the starting design: fresh seeds take no feedback and fill idle workers, and only
   guided runs come in rounds. A fresh run would then probe without knowing what the campaign has
   probed. Probing was 37% of a run's CPU in the first version, and nearly all of it would be repeats.
   It also needs two kinds of task in the ledger. Not built.
2. **Round size from the run count.** Simple, but `--runs 1000000 --fail-fast` on one core would get
   no feedback for tens of thousands of runs. Not built.
3. **One lane, with rounds that grow** so that a third of the runs planned so far is open. Chosen.
   Every run uses the campaign's knowledge. The price is the start: 32 runs are open at first. A
   configuration for a fleet sets `search.min_round_size`; it is part of the configuration, so the
   results stay independent of the machines that run it.

Knowledge is one set of 64-bit keys, each with the round from which it may be used. A worker that has
run ahead gives an old round's run exactly the old view, so no copies are kept.

## A violation in a probe

A probe's violation is not in its run's trace, so that run's seed would replay to a pass. Queuing an
explicit schedule for a later round delays the report by the lag and loses it in the last rounds. So
the run executes the explicit schedule at once and reports that trace and seed instead of its own. If
the whole cluster does not show what the probe did, the run is inconclusive.
