# Passes that tested nothing

## A scripted fault that never happens

A `crash` whose `at_call` was never reached did nothing, and the run passed. So did a crash of a
stopped node and a second `lose_disk`. Generated runs draw `at_call` blindly, so for them that is normal.

| Option | Outcome |
|---|---|
| Each caller (`check`, `replay`, JUnit) decides from the profile | The logic three times; and `replay SEED --print-scenario` gives a file that is inconclusive where its seed passes |
| A flag on the scenario | The same problem with the printed file |
| **A parameter of the step, `optional`** | Chosen. The engine applies one rule, the printed file says what it means, and a script can opt out |

A shrunk finding keeps only the faults that it needs, so they are required: on a fixed library,
`replay` passes only if all of them were injected.

The check found two things at once. One mutant's scenario killed a node that the good library had
already stopped; that step is now optional. And 12 of 1,000 runs of the merge check asked for `EIO` at a
`stat`, which cannot fail: they had injected nothing and passed. The search no longer proposes that.

A wait that times out (`elect`, `catch_up`, `change_voters`) still does not affect the verdict. Scripts
and findings use such steps on partitioned clusters on purpose.

## A feature that never runs

26 PIT mutants survived because no snapshot, install or voter change ever completed. A default for
`require.situations` would fail small campaigns and scripts. The requirement is instead derived from the
settings, and starts at 200 fresh runs that asked for the situation. Guided runs do not count, since
they repeat their parents' steps.

## The data directory's parent

All three removals of the parent's sync survived, for two reasons. The data directory was the root of
the simulated disk, and the harness made a formatted disk durable, which hid every sync of the format.

Moving every target's directory below the root would have changed the disk module's paths and the
traces of Kafka and MicroRaft, whose adapters do the formatting themselves and promise nothing about it.
So the Raft adapter alone passes a subdirectory, and declares `DURABLE_FORMAT`. File roles omit the
subdirectory, so saved findings still apply. All 19 removals are now caught.

## Requirements in a file for several targets

To work with any target, `examples/nightly.yaml` first dropped six situations. `require.supported_situations` requires them again, unless a
declaration of the target rules one out. A declaration cannot say how often a situation is reached: in 150 runs each, `raft` reached
`retained-voter-crash-in-install` in 10 and MicroRaft in 2, so its share is 0.5% instead of 2%. On jgroups-raft the 11 runs that completed in 100 s
all violated, and none was full-size, so that requirement is untested there. No declaration says whether a library streams its snapshots,
and a canary belongs to one library, so both are in `examples/nightly-raft.yaml`.
