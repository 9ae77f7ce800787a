# The seed of a probe that ends its JVM can lack its crashes

- State: fixed
- Found by: a code review
- Test: `SearchLimitsIT.hostHasTheSeedOfEveryProbe`, `ProbeEnvironmentTest.publishedSeedReplaysACrashAtTheEndOfTheRecovery`

## Symptom

If a probe ends a worker's JVM, the run is an error, but its seed can replay as a pass. `fleet runs` repeats the whole task.

## Cause

The worker reports the last seed that the JVM published. A probe's seed is published only when the watching thread samples it,
every 100 ms. The test shows that delay; it ends no JVM.

## Fix

A run publishes its seed before each probe. It does so too before each second crash of a sweep and each run that confirms a probe,
which published nothing. That costs a worker one message each.

A second crash at the end of a recovery had no address until another run had found it, which an ended JVM cannot do.
It has an alias that the simulator resolves, and the code for that other run is deleted.

A first version went on publishing if the thread of a blocked run resumed, which failed `SearchTaskRunnerTest.aProbeThatHangsReportsASeedWithItsCrash`.
