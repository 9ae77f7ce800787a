# Bugs

Open bugs come first. `./build-index >README.md` writes this page.

| Bug | State | Test |
|---|---|---|
| [An adapter's static counter changes a sweep's run count and digest](adapter-counter-varies-a-sweep.md) | open | `RecoveryPathTest.pathDependsOnAStaticCounterOfAnAdapterBecauseOfOpenBug` |
| [Chunks that are sent from memory can have an unknown size](chunks-from-memory-have-no-known-size.md) | open | `TransferPacerTest.repeatedCopiesFromMemoryAreNotPacedBecauseOfOpenBug` |
| [An unrelated `-D` option changes the trace of a loop over a copy of the properties](copied-properties-change-the-trace.md) | open | `RunIndependenceTest.unrelatedPropertyAddsPointsToALoopOverACopyBecauseOfOpenBug` |
| [A deep recursion with storage calls is misjudged](deep-recursion-is-misjudged.md) | open | `InterceptionTest.endsAFiniteRecursionBecauseOfOpenBug`, `recursionWithRareEventsOverflowsTheStackBecauseOfOpenBug` |
| [An endless loop that counts its retries is inconclusive](endless-loop-with-counter-is-inconclusive.md) | open | `LongLoopTest.endlessLoopWithACounterIsInconclusiveBecauseOfOpenBug` |
| [An export refuses a mixed copy of a running node as a conflict](export-of-mixed-copy-is-a-conflict.md) | open | `MixedCopyExportTest.exportRefusesLaterHardStateAsConflictBecauseOfOpenBug` |
| [An export of a copy of a running node of 0.5.0 can lack writes](export-of-old-running-copy-lacks-writes.md) | open | `MixedCopyExportTest.deposedLeaderReplacesMissingEntriesOfVersionTwoBecauseOfOpenBug` |
| [A busy wait for a RocksDB flush on a full disk holds up the campaign](flush-poll-on-full-disk-does-not-end.md) | open | `DatabaseFaultTest.eachPollOfAFlushOnAFullDiskWritesAgainBecauseOfOpenBug`, which shows the cause and not the whole campaign |
| [A merge check leaves about one harmless change in seven undecided](harmless-changes-are-undecided.md) | open | `GateIT.aRenamedFileIsUndecidedBecauseOfOpenBug` |
| [An identity hash code inside a message passes](identity-hash-in-message-passes.md) | open | `SaltedRecoveryIT.identityHashInMessagePassesBecauseOfOpenBug` |
| [A bug that depends on the JDK without a visible probe reads as fixed on another JDK](jdk-dependent-bug-reads-as-fixed.md) | open | `JdkProbeScannerTest.missesOtherDependenceOnTheJdkBecauseOfOpenBug` |
| [A finding had another trace on another JDK if a message held `java.version`](jdk-version-changes-the-trace.md) | open | `JdkLeakTest.javaVersionIsThatOfTheRunningJdkBecauseOfOpenBug`, `formattedFloatHasTheDigitsOfTheRunningJdkBecauseOfOpenBug` |
| [The default campaign does not check Ratis under load](load-check-withdrawn-from-targets.md) | open | `MissedBugsIT.defaultCampaignOmitsLoadOnRatisBecauseOfOpenBug`; for the other targets, `defaultCampaignChecksProgressUnderLoad` and `LoadThrottleTest` |
| [The throttle of the load leaves a stall undecided, also with small snapshots](load-throttle-hides-stall-with-small-snapshots.md) | open | `ThrottledLoadIT.transferThatFinishesOnlyAtAReducedLoadIsInconclusiveBecauseOfOpenBug` |
| [A finite loop that advances only in native memory is reported as endless](loop-in-native-memory-is-reported-as-endless.md) | open | `LongLoopTest.finiteLoopInCopiedMemoryIsHungBecauseOfOpenBug`; for the fixed part, `loopThatAdvancesInNativeMemoryIsInconclusive` |
| [Below claim level LOG, the loss of a leader's own empty entry is answered "correct"](lost-empty-entry-is-answered-correct-below-log-level.md) | open | `ReadBackBelowLogTest.lossOfALeadersOwnEmptyEntryIsCorrectBecauseOfOpenBug` |
| [A worker that is lost near the time limit delays the verdict, or fails a run that it never started](lost-worker-delays-verdict-or-fails-unstarted-run.md) | open | `RunningTaskTest.reportsNoBoundOnFastRunsBecauseOfOpenBug`, `WorkerFailureTest.lostWorkerStopsClockAfterTimeLimitBecauseOfOpenBug` |
| [`check` loses contact while every commit takes seconds](reads-wait-for-slow-commits.md) | open | `TransactionQueueTest.readWaitsForQueuedTransactionBecauseOfOpenBug` |
| [A recovery's path omits the branches of code without probes](recovery-path-omits-code-without-probes.md) | open | `RecoveryPathTest.pathOmitsCodeWithoutProbesBecauseOfOpenBug`, `pathOmitsADependencyBecauseOfOpenBug`, `pathOmitsAnOversizedMethodBecauseOfOpenBug` |
| [With several groups, some faults and checks are missing](several-groups-omit-checks.md) | open | `SeveralGroupsIT.generatedRunsOmitChecksBecauseOfOpenBug`, `generatedRunsMissAHostThatFormatsARejoiningReplicaBecauseOfOpenBug` |
| [A few runs of Ratis take minutes, and can outlast a night's deadline](slow-ratis-runs-outlast-the-deadline.md) | open | none. The runs take minutes, and no test asserts a speed |
| [A stall's signature can name an exception that is not its cause](stall-names-an-incidental-exception.md) | open | `NodeThreadsTest.stallNamesAnIncidentalExceptionBecauseOfOpenBug` |
| [After a restore, a sweep lists damage that the cluster does not inject](sweep-lists-omitted-damage-after-a-restore.md) | open | `SecondPassTest.restoredClusterAndRecoveryAloneDifferBecauseOfOpenBug` |
| [`replace`, `merge` and `compute` ignore unlisted system properties](updates-ignore-unlisted-properties.md) | open | `RunIndependenceTest.updateIgnoresAnUnlistedPropertyBecauseOfOpenBug` |
| [The default campaign was not shown to find four bugs that upstream has fixed](upstream-bugs-are-missed.md) | open | `FocusedRunTest` checks that the situations are generated. No test detects the bugs; `benchmarks/version-pairs/score` needs about half a CPU hour for each release |
| [Eight workers that fail only in one campaign make a good run an error](workers-that-fail-in-one-campaign-make-errors.md) | open | `WorkerFailureTest.blamesRunForWorkersThatFailOnlyInOneCampaignBecauseOfOpenBug` |
| [A lock that a failed task left held was missed](abandoned-lock-passes.md) | fixed | `SchedulingTest.reportsLockThatFailedTaskLeftHeld` |
| [An abandoned leadership transfer took effect](abandoned-transfer-takes-effect.md) | fixed | `RequestOutcomeTest.transferWithOrderInFlightHasUnknownOutcome`, `RecoveryTest.stopsWhenWriteFails` |
| [Clients that reset their connections exhausted the heap of the followers](aborted-forwarded-writes-exhaust-heap.md) | fixed | `HttpConnectionTest.abortedRequestKeepsPermitUntilItIsAnswered`, `abortedRequestCountsAsConnectionUntilItIsAnswered` |
| [Ratis and Kafka are not checked for refused large commands](accepted-size-undeclared-for-ratis-and-kafka.md) | fixed | `AcceptedCommandSizeIT`, `RuleCoverageIT.reachesEveryDeclaredCheck` |
| [An access to a mapping beyond its truncated file succeeds](access-beyond-mapped-file-succeeds.md) | fixed | `RealJvmComparisonTest.accessBeyondTheEndOfAMappedFileFaults`, and `returnsResultOfRareCall` with `copyTruncatedMapping` |
| [The loss of an entry that was acknowledged after a gap passed](acknowledgement-after-gap-is-not-owed.md) | fixed | `HiddenQuorumTest.passesNoLossOfAnEntryThatWasAcknowledgedAfterAGap` |
| [A system property that one adapter set reached other targets](adapter-property-leaks-into-next-campaign.md) | fixed | `JdkLeakTest.propertyThatAnAdapterSetsReachesOnlyItsOwnNodes` |
| [An unanswered request passed on Ratis, Kafka and jgroups-raft](adapters-ignore-unanswered-requests.md) | fixed | `UnansweredRequestIT.reportsRequestThatNeverCompletes` |
| [A loop that advances is reported as endless](advancing-loop-reported-as-endless.md) | fixed | `LongLoopTest.loopWhoseStateChangesIsInconclusive` |
| [`--against raft/` compared with the bundled target](against-with-trailing-slash-names-bundled-target.md) | fixed | `GateIT.refusesBadInput` |
| [One client makes every node run out of heap at each start](all-nodes-exhaust-heap-before-507.md) | fixed | `MemoryLimitIT.refusesPutsWithoutSnapshotAndAfterRestart` |
| [A short busy wait that allocates did not end](allocating-busy-wait-does-not-end.md) | fixed | `SchedulingTest.busyWaitNeedsFewIterations` |
| [A campaign ends without a report if `library/` holds the adapter API](api-in-library-prevents-the-report.md) | fixed | `TargetBundleTest.ignoresACopyOfTheAdapterApiInTheLibrary` |
| [`ApplicationName` in the URL let a paused coordinator stall the fleet](application-name-disables-stall-abort.md) | fixed | `PostgresLedgerCheck.abortsSilentSessionOnlyOnceItBlocksAnother` |
| [`fleet audit` refused a log of 0.2.0 with a retried batch](audit-rejects-acknowledgement-log-of-0.2.0.md) | fixed | `AcknowledgementTest.readsRetriedBatchOfVersion1` |
| [`fleet audit` missed a conflict after the verdict](audit-skips-late-conflict.md) | fixed | `CoordinatorTest.auditFindsLostAndDoubleCountedResults` |
| [With `autosave=always` in a PostgreSQL URL, each start revoked all tokens](autosave-revokes-tokens.md) | fixed | `PostgresLedgerCheck.keepsTokensIfUrlEnablesSavepoints` |
| [Restoring one node made the two running voters lost](backup-after-restore-point-makes-majority-lost.md) | fixed | None; the code is [deleted](../restore.md) |
| [One node's copy from between two full restores replaced acknowledged writes](backup-between-two-restores-replaces-writes.md) | fixed | None; the code is [deleted](../restore.md) |
| [`fleet backup` fails unless its first connection reaches the leader](backup-fails-behind-load-balancer.md) | fixed | `CoordinatorFaultIT.followerStreamsBackupAndDownloadsThatExceedItsHeap` |
| [`cluster backup` hangs for ever if the leader's machine fails during the download](backup-hangs-when-leader-vanishes.md) | fixed | `ApiClientTest` |
| [`fleet init --from` refuses a backup whose name ends in `.db`](backup-named-db-is-refused.md) | fixed | `FleetInitIT.choosesFormatOfSourceByContent`, `ReplicatedFleetIT` |
| [An online backup of a restored cluster may lose the restored writes](backup-of-restored-cluster-may-lose-writes.md) | fixed | `RestoredClusterIT.reportsBackupWithoutRestoredWrites` |
| [`toFile` on a backup's path names another disk, and a correct restore is blamed](backup-path-as-file-names-another-disk.md) | fixed | `RestoredClusterIT.fileOfABackupPathIsAnErrorAndNoViolation` |
| [`fleet backup` waited ten minutes for a paused coordinator](backup-waits-for-paused-leader.md) | fixed | `HttpTransferTest.downloadWaitsLongerOnlyForItsFirstByte`, `backupIsNotRequestedFromCoordinatorThatDoesNotAnswer` |
| [Generated sizes ignored a given bandwidth](bandwidth-false-alarm.md) | fixed | `GivenSettingsTest.noMessageTakesLongerThanAHeartbeatInterval` |
| [A stall of a bare majority does not say that a node was isolated](bare-majority-stall-hides-its-isolation.md) | fixed | `ClientLevelTest.majorityThatDependsOnOneNodeStalls` |
| [`reWriteBatchedInserts=true` hid the update counts that leases need](batch-rewriting-hides-update-counts.md) | fixed | `PostgresLedgerCheck.countsChangedRowsIfUrlEnablesBatchRewriting` |
| [A finite loop in batches was slowed until a correct timeout expired](batched-loop-expires-a-timeout.md) | fixed | `LongLoopTest.timeoutThatASlowedLoopCausesIsInconclusive` with `awaitBatchesWithTimeout` |
| [`--restored` is forgotten if the port cannot be bound](bind-failure-forgets-restored-mode.md) | fixed | None; the code is [deleted](../restore.md) |
| [`--restored --trust-disk` saves nothing if the port cannot be bound](bind-failure-forgets-trusted-restore.md) | fixed | None; the code is [deleted](../restore.md) |
| [`--bisect` without memory marked a good commit as bad](bisect-out-of-memory-reads-as-bad.md) | fixed | `BisectIT.aBuildThatIsMissingOrHasNoMemoryIsSkipped` |
| [`replay --bisect` called a build good whose run still stalled](bisect-reads-undecided-stall-as-good.md) | fixed | `BaselineIT.stallWithoutTheLoadSettingsIsNoFix` |
| [`--bisect` answered good for a build with the bug and a renamed exception](bisect-says-good-after-exception-rename.md) | fixed | `RenamedCodeIT` |
| [`--bisect` skipped every commit on bad usage](bisect-skips-on-bad-usage.md) | fixed | `BisectIT.badUsageAborts` |
| [`--bisect` skips good commits for a poorly shrunk finding](bisect-skips-poorly-shrunk-finding.md) | fixed | `BisectIT.surplusAddressedFaultsDoNotSkipAGoodCommit`, `BisectIT.aFaultStepThatFindsNoCallDoesNotSkipAGoodCommit` |
| [A bitwise checksum of a large chunk was a hang](bitwise-checksum-of-chunk-is-hang.md) | fixed | `LongLoopTest.budgetIsASettingAndGrowsWithTheData` |
| [A leader whose mirror of the tables was blocked kept leading for 60 s](blocked-mirror-keeps-leader.md) | fixed | `MirrorDatabaseTest` |
| [An embedded leader with a blocked state machine kept leading](blocked-state-machine-keeps-leading.md) | fixed | `BacklogTest.leaderWithBlockedStateMachineTransfersLeadership` |
| [A write to a silent PostgreSQL hung the dispatcher](blocked-write-hangs-dispatcher.md) | fixed | `PostgresLedgerCheck.failsLargeWriteToSilentServer` |
| [A byte order mark made a key of `interception.properties` unknown](bom-in-interception-properties.md) | fixed | `InterceptionPolicyTest.skipsAByteOrderMark` |
| [Correct ways to bootstrap a group were violations](bootstrap-false-alarms.md) | fixed | `TraceStartTest.acceptsABootstrapOnOneNode` |
| [A browser test read a campaign's page during the ledger's election](browser-test-reads-page-during-election.md) | fixed | `fleet.test.js`, "a running campaign stalls, survives its coordinator, and is cancelled" |
| [With `--upgrade-from`, a bug of the earlier build left a regression undecided](bug-of-earlier-build-leaves-regression-undecided.md) | fixed | `MissingEvidenceIT.theBugOfAnEarlierBuildDoesNotExcuseItsReturn` |
| [A burst gave a service one client for each call, and the run took minutes](burst-creates-a-client-for-each-call.md) | fixed | `ServiceWorkloadIT.burstCreatesABoundedNumberOfClients` |
| [A busy worker filled its disk with copies of a native library](busy-executor-is-never-replaced.md) | fixed | `FleetTest.replacesExecutorThatIsNeverIdle` |
| [A worker accepted a heap that the default campaign exhausts](c1-accepted-heap-is-exhausted.md) | fixed | `MemoryBudgetTest`, `FleetTest.keepsTaskThatExhaustsSmallHeap` |
| [`call_in_recovery` passed without a recovery](call-in-recovery-without-restart.md) | fixed | `ScriptMonitorTest.callInRecoveryNeedsARestart` |
| [A campaign with a full heap never ended](campaign-hangs-with-full-heap.md) | fixed | `FailureStatusIT.anOutOfMemoryErrorOutsideARunEndsTheCampaign` |
| [A campaign's key ignored the order of its jars](campaign-key-ignores-jar-order.md) | fixed | `CampaignTasksIT.theKeyCoversTheOrderOfJarsButNotTheirPaths` |
| [A campaign took the results of one with other inputs](campaign-key-omits-inputs.md) | fixed | `BaselineChainIT.theKeyCoversTheTimeLimitAndTheContentOfTheCanary` |
| [A canary or included file in the output directory was moved](canary-and-include-in-output-are-moved.md) | fixed | `OutputReuseIT.keepsTheCanaryAndIncludedFiles` |
| [A bug of the earlier build caught any canary](canary-caught-by-earlier-build.md) | fixed | `CanaryIT.ignoresMutedFindingsAndTheBugsOfAnEarlierBuild` |
| [In a gate, an old bug caught any canary](canary-caught-by-old-bug-in-gate.md) | fixed | `GateIT.aBugOfTheOldBuildCatchesNoCanary`, `GateIT.aRareBugOfTheOldBuildCatchesNoCanary` |
| [A night's canary search does not give up its thread](canary-task-ignores-priority.md) | fixed | `CampaignTasksIT.aCanaryIsSearchedInSeveralTasks` |
| [A cancelled triage task costs its worker the warm executor](cancelled-triage-task-kills-executor.md) | fixed | `FleetTest.keepsExecutorOfCancelledTaskThatEndsOnceAbandoned`, `TaskDeadlineTest.abandonedTaskEndsItsReplaysButLeavesNoRunBehind` |
| [A snapshot captured during a recovery and saved after it was a violation](capture-during-recovery-false-alarm.md) | fixed | `SnapshotContentTest.acceptsACaptureOfTheSameIncarnationsRecovery` |
| [Every handler called an overriding `getCause`](catch-calls-overridden-get-cause.md) | fixed | `CaughtExceptionTest.handlerCallsNoOverrideOfGetCause` |
| [A missing `openPackages` is reported as the library's stall](caught-denied-access-becomes-stall.md) | fixed | `NodeThreadsTest.stallAfterACaughtDeniedAccessIsAnErrorThatNamesOpenPackages`, `FailureClassifierTest.linkToAClosedPackageIsAnErrorThatNamesItsRemedy` |
| [A missing jar is a stall if the library catches the error](caught-missing-class-is-a-violation.md) | fixed | `ClientLevelTest.caughtErrorOfTheBundleIsNoStall` |
| [A library without threads could hide an `OutOfMemoryError`](caught-out-of-memory-passes-without-threads.md) | fixed | `SimulationTest.caughtOutOfMemoryErrorEndsRunOfTargetWithoutThreads` |
| [A handled stack overflow in a thread with a stack of 2 MiB is an escape](caught-stack-overflow-is-escape.md) | fixed | `RealJvmComparisonTest.returnsResultOfRareCall`, `endOfNodeFreesLargeStack` |
| [Closing a channel and its input stream blocks the run](channel-close-blocks-channel-input.md) | fixed | `RealJvmComparisonTest.awaitsConcurrentCloseOfChannel` |
| [`check` overwrote the finding file that it was given](check-overwrites-its-input.md) | fixed | `OutputDirectoryTest.keepsAnEditedInputThatANewFindingReplaces` |
| [Each `settle` doubles the timeout of the next one, so a run does not end](checks-multiply-their-timeouts.md) | fixed | `LivenessCheckTest.writesOfAWaitForARequestDoNotGrowWithTheOperations` |
| [Some checks could never fire on the third-party adapters, and counted as passed](checks-that-never-fire-on-adapters.md) | fixed | `RuleCoverageIT` |
| [Confirming on many threads could exhaust the memory](child-jvms-exhaust-memory.md) | fixed | `ReplayJvmPoolIT.manyThreadsShareTwoChildJvms` |
| [`Cipher.init` drew its nonce from the real machine](cipher-uses-real-randomness.md) | fixed | `JdkLeakTest.cipherDrawsFromTheNodesRandomSource` |
| [A pure helper made a class nested in an enum shared](class-nested-in-enum-shares-node-state.md) | fixed | `RealJvmComparisonTest.initializesClassesOfEachNodeLikeRealJvm` |
| [Violations of linearizability with one sub-case shared a signature](client-anomalies-share-a-signature.md) | fixed | `ClientLevelTest.laterReadsTellBugsWithOneSubCaseApart` |
| [An `assert` statement in a workload's client never executed](client-assert-never-executes.md) | fixed | `AssertionIT.reportsAssertionOfWorkloadAsBrokenInvariant` |
| [With several groups, `createClient` gets the same id twice](client-ids-repeat-with-several-groups.md) | fixed | `ClientResultIT.clientIdsAreUniqueAmongGroups` |
| [No client gets a result if a library acknowledges before it applies](clients-get-no-result-if-commit-precedes-apply.md) | fixed | `ClientResultIT.deliversResultsOfCommandsThatAreAcknowledgedBeforeTheirApply` |
| [Clock reads in `forEach` or `removeIf` become a stall](clock-reads-in-for-each-become-stall.md) | fixed | `RealJvmComparisonTest.returnsResultOfRealThreads` |
| [`System.nanoTime` did not advance across a sync](clock-stands-still-in-sync.md) | fixed | `ExecutorTasksTest.clockAdvancesAcrossSync` |
| [One coordinator's wrong clock deletes every downloaded campaign](clock-step-deletes-campaigns.md) | fixed | `LedgerTest.deletesNothingAfterStepOfWallClock`, `CampaignStatusTest.retainedTimeIgnoresStepsOfWallClock` |
| [A closed directory stream still returned its entries](closed-directory-stream-lists.md) | fixed | `DirectoryStreamTest.iteratesLazilyAsOnTheRealFileSystem` |
| [The settings in `cluster.json` have no defaults](cluster-settings-have-no-defaults.md) | fixed | `ClusterDirectoryTest.appliesDefaultsOfOmittedSettings`, `namesCauseOfInvalidFile` |
| [The code source had no parent directory](code-source-has-no-parent.md) | fixed | `RealJvmComparisonTest.returnsResultOfRealPlatform` |
| [The code source named a jar that did not exist](code-source-names-missing-jar.md) | fixed | `RealJvmComparisonTest.returnsResultOfRealPlatform` |
| [Parallel runs in a cold JVM twice gave another trace](cold-jvm-gave-another-trace.md) | fixed | `ColdStartIT`, `ParallelRunIsolationTest`; both pass, and neither reproduces the case of SOFAJRaft |
| [Without `step`, a commit after `stepped_down` needed no quorum](commit-after-step-down-passes-without-steps.md) | fixed | `LeadershipEndTest` |
| [One abandoned disk silently replaces the committed history of the others](compacted-history-replaces-committed-one.md) | fixed | `ConflictingHistoryTest.atMostOneHistoryServes`, the cases without retained entries |
| [A common comparator made all nodes share an unrelated field](comparator-links-field-with-enum-registry.md) | fixed | `EnumRegistryTest.readsAliasOfRegistryLikeRealJvm` |
| [A comparator over an enum's registry reads an empty copy](comparator-reads-empty-enum-registry.md) | fixed | `EnumRegistryTest.readsAliasOfRegistryLikeRealJvm`, with `compareByRegistry` and `sortSetByRegistry` |
| [`group-returned` is attributed to an unrelated action](completed-deletion-is-blamed-on-the-next-action.md) | fixed | `SeveralGroupsIT.deletionThatIsNotStoredIsNotAttributedToTheNextActionOfAnotherGroup` |
| [A compressed request evades the limit of 64 MiB](compressed-request-exhausts-coordinator-heap.md) | fixed | `LargeRequestTest.refusesRequestThatExpandsWithoutBound` |
| [A finding read as fixed without a `-D` option whose name the library computes](computed-property-name-reads-as-fixed.md) | fixed | `MissingEvidenceIT.aPassWithoutAPropertyWithAComputedNameIsNoFix` |
| [Concatenating the files of a trace discarded its steps](concatenated-files-ignore-steps.md) | fixed | `TraceReadingTest.ordersConcatenatedFilesByStep` |
| [Two threads that close one channel block the run](concurrent-channel-close-blocks-run.md) | fixed | `RealJvmComparisonTest.awaitsConcurrentCloseOfChannel`; `returnsResultOfRareCall`, with `closeStreamWithChannel` |
| [Concurrent writes to a `DSYNC` channel overwrote each other](concurrent-dsync-writes-overlap.md) | fixed | `WriteCallsTest.concurrentSynchronousWritesDoNotOverlap` |
| [Concurrent large requests make the leader run out of heap](concurrent-large-writes-exhaust-heap.md) | fixed | `MemoryLimitIT.answersLargestRequestOnEachConnection`, `HttpConnectionTest.largeRequestWaitsForPermitOrGets503` |
| [Hundreds of workers that upload findings at once stop the whole fleet](concurrent-uploads-collapse-the-ledger.md) | fixed | `LedgerTest.storesConcurrentUploadsInFewTransactions` |
| [Simultaneous submissions exhausted a coordinator's heap](concurrent-uploads-exhaust-coordinator-heap.md) | fixed | `CoordinatorTest.refusesUploadsBeyondCapacityButRenewsStoredArtifact` |
| [The server ignored conditional and range headers on writes](conditional-and-range-headers-ignored.md) | fixed | `HttpConnectionTest.refusesWriteWithUnsupportedHeader` |
| [A node reported its confirmation before it was durable](confirmed-before-durable.md) | fixed | `LostVoterTest.reportedConfirmationSurvivesCrash` |
| [Queries that wait for the state machine have no limit](confirmed-queries-exhaust-heap.md) | fixed | `BacklogTest.leaderLimitsQueriesThatWaitForTheStateMachine` |
| [A conflict during the last merge was dropped](conflict-during-last-merge.md) | fixed | `WorkerFailureTest.mergesConflictThatArrivesDuringLastMerge` |
| [A scripted `settle_under_load` blamed a library for a conflicting setting](conflicting-load-setting-blames-library.md) | fixed | `LoadSettingsIT.stallWithoutTheLoadSettingsIsNoViolation` |
| [Reflection found no field in a class of derived constants](constant-class-vanishes-from-reflection.md) | fixed | `RealJvmComparisonTest.initializesClassesOfEachNodeLikeRealJvm` |
| [`check` gave up without trying the healthy coordinator](contact-timeout-skips-healthy-coordinator.md) | fixed | `CoordinatorTest.triesEveryCoordinatorBeforeGivingUp` |
| [`explain` called a violation inevitable from the start](continuations-keep-the-draws-of-a-start.md) | fixed | `StartedStepsTest.reseedingChangesTheDrawsOfARecoveringAndOfARestartedNode` |
| [A coordinator stayed unavailable after the only store member's disk was replaced](coordinator-never-recovers-on-replaced-store.md) | fixed | `HealthTest.recoversAfterLedgerIsReplacedByEmptyDatabase` |
| [A coordinator in an Arabic locale finished no campaign](coordinator-sql-uses-locale-digits.md) | fixed | `config/checkstyle.xml` |
| [The manual's copy of a SQLite ledger of 0.1.0 to 0.3.0 lacks its last campaigns](copied-sqlite-ledger-lacks-last-commits.md) | fixed | `LedgerImportTest`, `ManualProceduresIT` |
| [Queued copies of one snapshot are reported as a stall under load](copies-of-a-snapshot-count-as-installs.md) | fixed | `ProgressUnderLoadIT.queuedCopiesOfOneSnapshotCountAsOneInstall` |
| [A file copy of a store member that overlapped its shutdown lost commits](copy-across-shutdown-is-trusted.md) | fixed | None; the code is [deleted](../replicated-ledger.md) |
| [The charges for copies made a large initializer exceed 64 KiB](copy-charges-make-method-too-large.md) | fixed | `WorkloadIT.passesWorkloadWithLargeArrayLiteral` |
| [A copy of a running node took replaced entries as committed, and exited](copy-commits-replaced-entries.md) | fixed | `MixedCopyExportTest.commitIndexOfLaterHardStateDoesNotCommitReplacedEntries` |
| [A node is blamed for refusing a copy of an earlier cluster's disk](copy-of-a-foreign-disk-must-restart.md) | fixed | `BackupRestoreIT.copyOfAnEarlierClustersDiskMayBeRefusedAgain` |
| [A copy of a running node exited instead of catching up](copy-of-running-node-does-not-start.md) | fixed | `DamagedExportTest.copyWithoutCompactedSegmentCatchesUp`, `copyWithHardStateOfAnotherTimeCatchesUp` |
| [A copy of a partly rewound member blocked the election](copy-voids-rewind-marker.md) | fixed | None; the code is [deleted](../replicated-ledger.md) |
| [A copy whose log was read first kept the store from starting](copy-with-early-log-is-trusted.md) | fixed | None; the code is [deleted](../replicated-ledger.md) |
| [The corpus could take every run](corpus-takes-every-run.md) | fixed | `RequiredRunsTest.corpusAlternatesWithFreshRunsUnderATimeLimit` |
| [A sweep blamed a refusal to start on a damaged disk that a step replaced](corrupt-second-crash-blames-good-library.md) | fixed | `ReplacedDiskSweepIT.refusalOfADamagedDiskIsExempt` |
| [A very costly run is reported unshrunk](costly-run-is-not-shrunk.md) | fixed | `RegressionScriptsIT` |
| [A worker charged a task's CPU time to whichever task finished next](cpu-time-charged-to-other-campaign.md) | fixed | `CpuAccountsTest` |
| [A crash window was reported as the missing sync of an unrelated file](crash-window-blamed-on-unrelated-sync.md) | fixed | `CauseIT.aCrashWindowIsNotBlamedOnAnUnrelatedWrite` |
| [A cut line in a file of several nodes was refused](cut-line-in-shared-file-refused.md) | fixed | `TraceReadingTest.skipsACutLineBeforeRecordsOfOtherNodes` |
| [Two cut lines at the end of a trace file were refused](cut-lines-at-end-of-file-refused.md) | fixed | `TraceDirectoryTest.skipsSeveralCutLinesAtTheEndOfAFile`, `TraceDirectoryTest.skipsBinaryLinesThatAreCutAtAnyByteAndPaddedWithZeros` |
| [A stop on a damaged disk that 0.3.0 recorded was a violation](damage-stop-of-earlier-release-is-violation.md) | fixed | `DamageStopMigrationTest` |
| [A store member with a corrupt control file was never cloned](damaged-control-file-not-cloned.md) | fixed | None; the code is [deleted](../replicated-ledger.md) |
| [`postgres.damaged` was deleted although the clone fitted](damaged-directory-deleted-despite-space.md) | fixed | None; the code is [deleted](../replicated-ledger.md) |
| [After a damaged disk, `validate` reported the good server](damaged-disk-blames-good-server.md) | fixed | `RecordingObserverTest`, `IncarnationEndTest.leavesDamageOfUnknownCauseUndecided` |
| [One damaged file stops the restore of a whole ledger](damaged-file-stops-ledger-restore.md) | fixed | `LostFilesTest` |
| [Unread damage on a leader excused its followers](damaged-leader-excuses-follower.md) | fixed | `ClusterRunTest.damageOfTheLeaderExemptsAFollowerOnlyOnceItWasRead` |
| [One flipped bit in the leader's `ledger.db` is served, and then replaces the intact copies](damaged-ledger-page-spreads.md) | fixed | `DamagedStateTest`, `DamagedReplicaTest` |
| [Damage in a workload's file makes a campaign an error](damaged-workload-file-makes-campaign-an-error.md) | fixed | `WorkloadFilesIT.crashDamagesNoFileOfAWorkload` |
| [A voter change promoted a dead learner, and the group stopped](dead-learner-is-promoted.md) | fixed | `RequestOutcomeTest.changeThatNeedsDeadVotersOrLearnerIsAbandoned` |
| [The deciding case on jgroups-raft depends on the seed](deciding-case-depends-on-seed-for-jgroups-raft.md) | fixed | `ThreadedTargetsIT.decidesARunInWhichElectStallsJGroupsRaft` |
| [The deciding case passed a library that serves during its recovery](deciding-case-passes-service-during-recovery.md) | fixed | `DecidingCaseIT.mutantIsCaughtWithAnotherTiming` |
| [A kill inside the destruction of SOFAJRaft's log passed](declared-destruction-hides-crash-window.md) | fixed | `ShippedFindingsIT.showsTheViolationThatItsCommentExpects`, with `sofajraft-s32-kill-during-log-reset.yaml` |
| [`DeclaredStore` lost flushed calls after a failed sync](declared-store-drops-flushed-calls.md) | fixed | `DeclaredStoreTest.keepsACallThatIsFlushedAfterAFailure` |
| [With a long log retention, a leader that refuses every large command passed](default-retention-hides-refused-size.md) | fixed | `MissedBugsIT.reportsRefusedSizeWithLongRetention` |
| [Rewriting changed the default `serialVersionUID`](default-serial-version-hides-upgrade-bug.md) | fixed | `RealJvmComparisonTest.returnsResultOfRealJvm` |
| [The bound on a wait's writes blames a library that defers many requests](deferred-requests-get-too-few-writes.md) | fixed | `LivenessCheckTest.writesOfAWaitContinueWhileTheyCompleteRequests` |
| [A message that waited for storage was judged by the node's later state](delayed-message-false-alarms.md) | fixed | `LegalBehaviourTest`, `ConfigurationOnApplyTest.acceptsAVoteRequestThatWaitedWhileALeaderCommittedAChange` |
| [`File.deleteOnExit` did nothing](delete-on-exit-ignored-in-clean-stop.md) | fixed | `ExecutorTasksTest.cleanStopDeletesRegisteredFile`, `HostIndependenceTest.exitDeletesRegisteredFilesInReverseOrder` |
| [`File.deleteOnExit` keeps each ended incarnation in memory](delete-on-exit-retains-ended-incarnations.md) | fixed | `EndedIncarnationTest.deleteOnExitDoesNotKeepAnEndedIncarnationReachable` |
| [A dependency's static counter changes a sweep's run count and digest](dependency-counter-varies-a-sweep.md) | fixed | `RecoveryPathTest.pathIgnoresAStaticCounterOfADependency` |
| [A deposed leader confirmed outdated voters](deposed-leader-confirms-stale-voters.md) | fixed | `RequestOutcomeTest.deposedLeaderDoesNotConfirmItsConfiguration` |
| [A learner's newest backup was discarded if it was deposed before its first commit](deposed-learner-backup-is-discarded.md) | fixed | None; the code is [deleted](../restore.md) |
| [A pause of the only voter discards its learner's newer backup](deposed-learner-of-only-voter-is-discarded.md) | fixed | None; the code is [deleted](../restore.md) |
| [The newest backup was discarded if it was deposed before its first commit](deposed-newest-backup-is-discarded.md) | fixed | None; the code is [deleted](../restore.md) |
| [Under a resource limit, a finding blamed the recovery's last failed call](descriptor-limit-blames-last-failed-call.md) | fixed | `AttributorTest.ofTheErrorsOfALimitTheCausalOneIsNamed` |
| [An interrupted backup may destroy the saved one, if the restore merely returns](destroyed-backup-passes-if-restore-returns.md) | fixed | `RestoredClusterIT.reportsDeletedBackupAlthoughTheRestoreReturns`, `reportsEmptiedBackupAlthoughTheRestoreReturns` |
| [The detection benchmark crashed on every mutant](detection-benchmark-reads-moved-sources.md) | fixed | `.ci/benchmark-sources` |
| [Two different outcomes of a rerun counted as duplicates](differing-rerun-counts-as-duplicate.md) | fixed | `TaskDigestTest` |
| [Targets could not load the caching MD5](digest-package-hidden-from-targets.md) | fixed | `RealJvmComparisonTest.returnsResultOfRealJvm` with `computeMd5` |
| [Full-size Ratis exceeded a worker's memory](direct-buffers-exceed-worker-memory.md) | fixed | `FleetTest.failsOnlyTaskWhoseMemoryOutsideHeapExceedsLimit`, `DirectMemoryCollectorTest` |
| [A run that exhausts a worker's direct memory is an error at once](direct-memory-error-is-not-retried.md) | fixed | `WorkerMemoryIT` |
| [An unclosed `Files.list` was never a leak](directory-stream-leak.md) | fixed | `DirectoryStreamTest.holdsADescriptorUntilItIsClosed` |
| [The discarded draws of a variant are not counted, so a comparison runs far beyond its budget](discarded-draws-are-not-counted.md) | fixed | `RerunBudgetIT.discardedDrawsCountAsWorkOfTheVariants` |
| [A fault cycle reports the good library's backlog of disk writes as a leak](disk-backlog-is-reported-as-a-leak.md) | fixed | `PendingWorkIT.backlogOfAStallingDiskIsNoLeak` |
| [`--disk-output` did not say that the emulated RocksDB has other files](disk-export-does-not-say-rocksdb-is-unreadable.md) | fixed | `ReplayOutputIT.exportSaysThatEmulatedRocksDbHasAnotherFormat` |
| [A disk stall in a fault cycle was reported as a leak](disk-stall-in-cycle-reported-as-leak.md) | fixed | `LivenessCheckIT.diskStallInACycleIsNoLeak` |
| [A library setting was refused as a dotted key](dotted-library-key-is-refused.md) | fixed | `ConfigReaderTest.aLibrarySettingMayHaveADottedKey` |
| [Below claim level `log`, a second vote after a replaced disk passed](double-vote-after-lost-disk-passes-below-log.md) | fixed | `LostDiskVoteTest.rejectsASecondVoteWithoutALogUnlessALaterEntryMayBeSaved` |
| [A jar that took over 60 s never arrived](download-restarts-every-minute.md) | fixed | `HttpTransferTest.outlastsTimeoutWhileBytesArrive` |
| [Time without any execution used up the time limit](downtime-consumes-time-limit.md) | fixed | `WorkerFailureTest.countsNoTimeOfOutageOrSilentWorkerOrWaitingTask` |
| [A workload that uses `DriverManager` does not replay](driver-manager-breaks-replay.md) | fixed | `WorkloadIT.passesWorkloadThatFindsDriverThroughDriverManager` |
| [A voter change that drops a learner passes](dropped-learner-passes.md) | fixed | `DeclaredPromisesIT.reportsOnlyTheMutant` |
| [One `DSYNC` write made the whole file durable](dsync-write-syncs-whole-file.md) | fixed | `SynchronousWriteTest.syncsOnlyItsOwnPages` |
| [With duplicated messages, a library that repeats a rejected append reaches the event limit](duplicates-overflow-a-saturated-link.md) | fixed | `LinkTest.admitsFewDuplicatesWithoutProgressAndNoneWhileSaturated` |
| [The harness writes a node's id into a durable state's snapshot](durable-state-snapshots-differ-between-nodes.md) | fixed | `DurableWorkloadIT.passesSnapshotThatIsDownloadedFromSeveralNodes` |
| [A file copy that spans the stop of a 0.3.0 store is trusted](earlier-store-copy-across-shutdown-is-trusted.md) | fixed | None; the code is [deleted](../replicated-ledger.md) |
| [A `check` that cannot run any JVM leaves the earlier `pass` in place](early-jvm-exit-keeps-old-pass.md) | fixed | `FailureStatusIT.aMissingJavaLeavesNoEarlierPass`, `OutputReuseIT.aCheckoutThatDoesNotBuildSupersedesTheReport`, `FailureStatusIT.aJvmThatFailsDuringItsStartLeavesNoEarlierPass` |
| [The promotion of an unreachable node excuses the stall that it causes](early-promotion-excuses-stall.md) | fixed | `VoterChangeProgressIT.reportsPromotionBeforeCatchUp` |
| [A snapshot request that succeeds early passes while the log is intact](early-snapshot-acknowledgement-still-passes.md) | fixed | `DeclaredPromisesIT.reportsOnlyTheMutant` |
| [A wrongly edited history was accepted](edited-history-is-accepted.md) | fixed | `HistoryFileTest.refusesAWrongEdit` |
| [A progress check takes the entries of endless elections for a download](elections-prolong-a-progress-wait.md) | fixed | `DiskGrowthTest.ignoresLaggingNodeThatAppendsTheEntriesOfNewLeaders` |
| [Empty snapshots counted towards a full-size run](empty-snapshots-count-as-full-size.md) | fixed | `RunStatisticsTest.onlySnapshotsWithBytesCountTowardsFullSize` |
| [Pending timers keep ended incarnations in memory](ended-incarnations-exhaust-the-heap.md) | fixed | `EndedIncarnationTest` |
| [Enlargement tried only the heaviest profile](enlargement-fails-on-heaviest-profile.md) | fixed | `NightIT.scalingSkipsAProfileThatCannotBeScaled`, `NightIT.scalingWithoutASuitableProfileIsAUsageError` |
| [A class nested in an enum was shared between nodes](enum-helper-shares-nested-class.md) | fixed | `RealJvmComparisonTest.initializesClassesOfEachNodeLikeRealJvm` |
| [What an enum's constructor stored in another class was discarded](enum-registry-is-empty.md) | fixed | `RealJvmComparisonTest.returnsResultOfRealJvm`, `RealJvmComparisonTest.reportsEscapeIfEnumChangesIsolatedClass` |
| [All nodes share an unrelated field beside an enum's registry](enum-registry-shares-unrelated-field.md) | fixed | `EnumRegistryTest.readsAliasOfRegistryLikeRealJvm`, `reportsEscapeIfHelperOfInitializerUsesRegistry` |
| [A view of an enum's registry was empty](enum-registry-view-is-empty.md) | fixed | `EnumRegistryTest.readsAliasOfRegistryLikeRealJvm` |
| [An enum with a cached logger was refused](enum-with-logger-is-refused.md) | fixed | `RealJvmComparisonTest.initializesClassesOfEachNodeLikeRealJvm` |
| [A top-level enum with two constants and a nested class hung the checker](enum-with-nested-class-hangs-the-checker.md) | fixed | `EnumRegistryTest.rewritesNestedClassOfTopLevelEnum` |
| [A finding that depends on an environment variable does not replay without it](environment-variable-breaks-replay.md) | fixed | `EnvironmentTest` |
| [Of two jars with one name, only one was saved](equal-jar-names-lose-a-jar.md) | fixed | `SavedBuildsTest.savesJarsWithEqualOrUnsortedNamesInClassPathOrder` |
| [One run that also reached an old bug cleared a regression](equal-trace-clears-regression.md) | fixed | `GateIT.aRunThatAlsoReachesAnOldBugDoesNotClearARegression`, `FindingComparisonTest` |
| [Exceptions whose message is an error code shared one signature](error-code-message-merges-findings.md) | fixed | `FailureClassifierTest.reasonsWithOneErrorCodeHaveDifferentSites` |
| [The limits of error replays made a finding state a wrong cause](error-replay-limits-name-wrong-cause.md) | fixed | `ErrorTrialsTest.windowThatErrorFreeRunsReachMuchLaterIsNoMishandledError`, `ErrorTrialsTest.longRunNamesTheEarlierOfTwoErrors` |
| [A killed thread made a run an error](escape-of-killed-thread.md) | fixed | `NodeThreadsTest.escapeOfAThreadThatCaughtItsKillIsIgnored` |
| [Events after `failed` were counted and never checked](events-after-failed-are-skipped.md) | fixed | `IncarnationEndTest.checksEventsAfterTheRecordedEnd` |
| [Any event keeps a busy loop across threads at full speed](events-keep-a-loop-across-threads-at-full-speed.md) | fixed | `LongLoopTest.loopThatEndsPasses`, with `writeWhileWorkersRestart` |
| [The example workflow cannot build an adapter on a fresh runner](example-workflow-lacks-the-api.md) | fixed | `.ci/adapter-example` |
| [An exception's factory method names the finding](exception-factory-names-the-finding.md) | fixed | `NodeThreadsTest.stallNamesALockOrAnExceptionThatStillHasAnEffect` |
| [An exception hides the work that preceded it after a stop](exception-hides-work-after-stop.md) | fixed | `CompletedStopTest.reportsAMessageOfATaskThatThenThrows` |
| [Without sockets, an exception's stack has the checker's frames](exception-stack-shows-the-checker.md) | fixed | `ThreadStackTest` |
| [An exception's stack has the frames of the checker's class loaders](exception-stack-shows-the-class-loaders.md) | fixed | `ThreadStackTest`, with `loadMissingClass` |
| [An exception's stack has the frames of the simulated disk](exception-stack-shows-the-disk.md) | fixed | `ThreadStackTest`, with `readMissingFile` and `hashKey` |
| ["namespace" excused an exception](excuse-matches-substring.md) | fixed | `ExemptionTest.falseReturnValueExemptsNoWordThatOnlyContainsAStorageTerm` |
| [An executor passed a task's interrupt on to all later tasks](executor-keeps-interrupt-status.md) | fixed | `ExecutorTasksTest.interruptClosesChannelAndEndsWithItsTask` |
| [Executors on Ratis exceeded a worker's 4 GiB, and a few runs became errors](executors-exceed-four-gib.md) | fixed | `MappedFileTest.readOnlyMappingsHoldNoMemoryWithoutTheirBuffers`, `RelocationTest.relocatedClassesLinkAndHaveNoFinalizer`, `MemoryBudgetTest.fullHeapLeavesRoomForBuffersAndAReplayJvm`, `FleetTest.executorNearItsLimitReturnsItsDeadHeap` |
| [A run that exhausts the heap does not name the size that it needs](exhausted-heap-names-no-size.md) | fixed | `FailureStatusIT.aRunThatExhaustsTheHeapNamesTheEstimatedSize` |
| [Exits with different statuses shared a signature](exit-statuses-share-a-signature.md) | fixed | `FailureClassifierTest.exitStatusesOfOneMethodHaveDifferentSites` |
| [`?expected=` accepts four times the value limit](expected-value-has-no-size-limit.md) | fixed | `HttpApiIT.refusesAmbiguousTargetsAndOversizedExpectedValue` |
| [A client that restarted after the last day of a mute submitted a second campaign](expired-mute-submits-second-campaign.md) | fixed | `CampaignTasksIT.anExpiredMuteChangesTheKeyOfTheResumeLogButNotOfTheSubmission` |
| [An explanation had an unusable target, the wrong state, and unlabelled stacks](explanation-misstates-target-threads-and-state.md) | fixed | `StatedCauseIT.anExplanationOnASavedBuildKeepsTheTargetAndShowsTheRecoveredState` |
| [An export of a restored cluster that has never recovered is a `wrong-restore`](export-before-first-recovery-false-alarm.md) | fixed | `BackupRestoreIT.exportOfAClusterThatHasNeverRecoveredHoldsItsBackup` |
| [A log with a flipped bit could not be exported at all](export-cannot-accept-flipped-record.md) | fixed | `DamagedExportTest.everyFlippedByteIsReportedAndLeavesExportablePrefix`, `gapBehindSnapshotLosesNothing` |
| [An export took a log without `acknowledged-index` for complete](export-ignores-missing-acknowledged-index.md) | fixed | `DamagedExportTest.damagedAcknowledgedIndexDoesNotHideTruncation` |
| [`cluster export` calls two directories of one 0.4.0 cluster different clusters](export-refuses-partly-upgraded-cluster.md) | fixed | `BackupTest.exportAssumesClusterOfDirectoryWithoutId` |
| [An export that creates files in a node's directory passes](export-that-creates-files-passes.md) | fixed | `RestoredClusterIT.reportsExportThatCreatesAFile` |
| [`--disk-output` did not say that a native store has no files](exported-disk-lacks-native-log.md) | fixed | `ReplayOutputIT.exportSaysThatNativeStoreHasNoFiles` |
| [`--fail-fast` dropped an ongoing finding from the baseline](fail-fast-drops-ongoing-finding.md) | fixed | `BaselineChainIT.failFastKeepsAnOngoingFindingBesideANewOne` |
| [A campaign lost its directory between its two JVMs](fail-fast-releases-output-lock.md) | fixed | `FailureStatusIT.aReservedOutputDirectoryRefusesAnotherCampaign` |
| [`--fail-fast` ended before the reruns](fail-fast-skips-reruns.md) | fixed | `BaselineChainIT.failFastWaitsForTheReruns` |
| [A failed `assert` passes, even with `-ea`](failed-assertion-passes.md) | fixed | `AssertionIT`, `ConfigReaderTest.onlyEarlierFindingRunsWithoutAssertions` |
| [A failed `check --attach` let retention delete a campaign](failed-attach-deletes-migrated-campaign.md) | fixed | `LedgerTest.keepsReportedCampaignThatHasNothingToDownload` |
| [Runs of a correct server outlast their deadline, because each failed attempt prolongs the next](failed-attempt-prolongs-later-ones.md) | fixed | `ClientLevelTest.onlyLaterAttemptsInABareMajorityAllowForADiskBacklog` |
| [A campaign that failed early left the earlier `pass`](failed-campaign-keeps-old-pass.md) | fixed | `FailureStatusIT.anErrorInTheRunsForChangedCodeIsReported` |
| [A `DSYNC` write that threw had consumed its buffer](failed-dsync-write-moves-buffer.md) | fixed | `SynchronousWriteTest.failedSyncMovesNeitherBufferNorPosition` |
| [A failed part of a gate's rerun drops the findings of the other parts](failed-rerun-part-drops-findings.md) | fixed | `RerunStateTest.keepsResultOfOnePartIfAnotherHasNone` |
| [`postgres.damaged` left no space for the clone](failed-rewind-fills-disk.md) | fixed | None; the code is [deleted](../replicated-ledger.md) |
| [A library that publishes a snapshot after its source failed passes](failed-snapshot-source-passes.md) | fixed | `DeclaredPromisesIT.reportsOnlyTheMutant`, `failsTheStateMachineAtEachCall` |
| [A failed start replaced a baseline in `previous/`](failed-start-replaces-baseline-in-previous.md) | fixed | `OutputReuseIT.aFailureMovesNothingThatTheCommandWouldKeep` |
| [A failed start replaced saved findings in `previous/`](failed-start-replaces-saved-findings-in-previous.md) | fixed | `OutputReuseIT.refusesAnInputThatAFailedCommandHasReplaced` |
| [A failed sync was reported as a missing sync](failed-sync-reported-as-missing-sync.md) | fixed | `StatedCauseIT.aFailedSyncIsNoMissingSync` |
| [After a trusted start under a fast clock, restores are unordered](fast-clock-disables-restore-order.md) | fixed | `BackupTest.earlierClusterHasNoEffectOnTheRestoredOne` |
| [A read of a subclass's constant skipped the superclass's initializer](field-read-skips-superclass-initializer.md) | fixed | `RealJvmComparisonTest.initializesClassesOfEachNodeLikeRealJvm` |
| [A host that keeps the files of deleted replicas passes](files-of-deleted-replicas-are-unchecked.md) | fixed | `SeveralGroupsTest.defectOfTheHostBreaksARuleInItsGroup` |
| [A trace was refused if a file held several nodes, or a node's files overlapped](files-of-one-node-refused.md) | fixed | `TraceReadingTest.mergesTheFilesOfEachNode` |
| [Full-size runs got no install if the leader retained its log](fill-gets-no-install.md) | fixed | `RatisIT.fillReachesFullSizeAlthoughTheLeaderRetainsItsLogForLaggingVoters`, `ScenarioFactoryTest.fillGetsASpareOfItsOwnUnlessTheProfileSetsTheirCount` |
| [A voter that served stale data, or no client, passed](final-reads-reach-one-node.md) | fixed | `ClientLevelTest.finalReadsReachEveryVoter`, `ClientLevelTest.voterMayRefuseClientsUnlessTheTargetPromisesOtherwise` |
| [A refused write of a new key could take effect unnoticed](final-reads-skip-failed-writes.md) | fixed | `ClientLevelTest.finalReadsFindARefusedWriteOfANewKey` |
| [A library's own call of `finalize` did nothing](finalize-method-is-deleted.md) | fixed | `RealJvmComparisonTest.returnsResultOfRealJvm` |
| [A finding names an I/O error that is not its cause](finding-names-the-wrong-io-error.md) | fixed | `ErrorTrialsTest.errorThatNoTrialHasTestedIsNotNamed`, `ErrorTrialsTest.fifthOfSixErrorsIsNamed` |
| [A finding of several groups keeps a skipped step, and its file is then refused](finding-of-several-groups-cannot-be-read.md) | fixed | `SeveralGroupsTest.skipsGeneratedStepThatSeveralGroupsExclude` |
| [A finding read as fixed on another JDK](finding-reads-as-fixed-on-another-jdk.md) | fixed | `MissingEvidenceIT.aPassOnAnotherJdkIsNoFix` |
| [A finding whose runs lose entries could be ranked as unavailability](finding-with-data-loss-is-ranked-unavailability.md) | fixed | `FindingGroupTest.aGroupHasTheWorstSeverityOfItsRuns` |
| [A finding that needs a `-D` option read as fixed without it](finding-without-its-properties-reads-as-fixed.md) | fixed | `MissingEvidenceIT.aPassWithoutAPropertyThatTheTargetMayReadIsNoFix` |
| [A finite loop of copies was a hang](finite-copy-loop-hangs-with-simulated-threads.md) | fixed | `SchedulingTest.finiteLoopOfCopiesIsNoHang`, `InterceptionTest.chargesLittleForSmallCopies` |
| [A finite loop over an object of the JDK was a stall](finite-jdk-loop-becomes-stall.md) | fixed | `SchedulingTest.finiteLoopTakesLittleVirtualTime`, with `bitSet` and `position` |
| [`fleet backup` answered a wrong path with a raw exception](fleet-backup-reports-raw-path-errors.md) | fixed | `ExitStatusIT.aBackupNeedsAFileInAnExistingDirectoryAndNoCertificate` |
| [Two messages about a fleet's connections named no cause](fleet-connection-errors-are-unclear.md) | fixed | `CoordinatorClientTest.suggestsHttpsIfPlainRequestGetsTlsAlert`, `LedgerExceptionTest` |
| [A fleet dropped `-D` options such as `-Dfile.sync=false`](fleet-drops-some-system-properties.md) | fixed | `MissingEvidenceIT.aReplayCommandRepeatsAPropertyWhosePrefixTheJdkAlsoUses` |
| [`fleet list` and `fleet prune` hold every finding of every campaign](fleet-list-loads-every-finding.md) | fixed | `CampaignStatusTest.listsCountsWithoutFindingsOrFiles` |
| [A fleet refuses a jar or an output file of over 64 MiB](fleet-refuses-large-file.md) | fixed | `LargeRequestTest.storesFileBeyondRequestLimitForAsLongAsItsCampaign` |
| [On a fleet, `cpu_seconds` omits the compilers, the collector and the merges](fleet-report-omits-cpu-time.md) | fixed | `CampaignTasksIT.reportsCpuTimeOfExecutors`, `LedgerTest.passesSecondExecutionAndCpuTimeToMerge` |
| [`fleet init --from` restores a truncated log without a warning, and finished campaigns vanish](fleet-restore-drops-damaged-log-silently.md) | fixed | `LedgerBackupsTest.restoreRefusesTruncatedLogUnlessTheLossIsAccepted`, `BackupTest.exportRefusesDamagedLogUnlessAnotherHasItsEntries`, `DamagedReplicaTest` |
| [`fleet runs` crashed on a task that a worker had refused](fleet-runs-crashes-on-refused-task.md) | fixed | `FleetIT.makesNoRunWithSystemPropertyThatCampaignLacks` |
| [`fleet runs` printed runs that were never made](fleet-runs-differs-for-stopped-task.md) | fixed | `FleetTaskRunnerIT.aStoppedTaskWithScaledRunsCanBeRepeated` |
| [`fleet runs` exited with 1 if its JVM could not start](fleet-runs-jvm-failure-is-violation.md) | fixed | `FailureStatusIT.aJvmThatRunsNothingGivesNoVerdict` |
| [`fleet up` exited when one store member had an empty disk](fleet-up-exits-on-replaced-store-disk.md) | fixed | `ProcessSupervisorTest.restartsChildThatExitsOnceBeforeItIsReady` |
| [A follower answers 507 from its stale copy, after a delete has made room](follower-answers-507-after-delete.md) | fixed | `FullStoreIT` |
| [A follower holds one copy of each forwarded response](follower-buffers-each-download.md) | fixed | `CoordinatorFaultIT.followerStreamsBackupAndDownloadsThatExceedItsHeap` |
| [A follower that could not write files stayed healthy](follower-ignores-failed-file-writes.md) | fixed | `ReplicatedDatabaseTest.followerFailsIfItCannotWritePushedOrFetchedFile`, `interruptedOrWrongPushIsNoFailureOfFollower` |
| [etcd found no quorum from old or empty disks](force-store-start-fails-with-old-or-empty-disk.md) | fixed | None; the code is [deleted](../replicated-ledger.md) |
| [`force-store-start` lost a finished campaign](force-store-start-loses-commits.md) | fixed | None; the code is [deleted](../replicated-ledger.md) |
| [A forced start did nothing beside a member with a damaged directory](forced-start-ignores-rejected-member.md) | fixed | None; the code is [deleted](../replicated-ledger.md) |
| [A backup of another cluster from before 0.4.0 was accepted](foreign-backup-without-cluster-id-joins.md) | fixed | `RestoreIT.refusesDirectoryWithoutClusterIdUntilItIsAdopted` |
| [The upgrade to 0.4.0 accepts another cluster's node directory](foreign-directory-without-cluster-id-joins.md) | fixed | `RestoreIT.refusesDirectoryWithoutClusterIdUntilItIsAdopted`, `BackupTest.directoriesOfTwoClustersWithoutIdsAreRefused` |
| [A foreign name among a replica's files stopped backups, restores and fetches](foreign-file-stops-backups.md) | fixed | `ReplicatedDatabaseTest.ignoresForeignNamesInFileDirectory` |
| [A missing sync is grouped with another bug whose code it suspects](foreign-suspect-joins-two-bugs.md) | fixed | the same |
| [After a kill and a power loss, a restore refuses its own files](format-marker-deleted-before-hard-state-is-durable.md) | fixed | `BackupRestoreIT.restoreSucceedsAfterKillAndPowerLoss` |
| [A former leader never learns that its forwarded change was committed](former-leader-misses-forwarded-change.md) | fixed | None; the code is [deleted](../restore.md) |
| [A former only voter that the newest backup lists as a learner leads alone](former-only-voter-as-learner-ignores-newest-backup.md) | fixed | `BackupTest.exportTakesTheNewestLogAndChangesNothing` |
| [A former voter set of two excused a second vote in other profiles](former-pair-excuses-double-vote-in-other-profiles.md) | fixed | `LostDiskVoteTest.exemptsASecondVoteOnlyIfTheCandidateMayHaveAPair` |
| [A node that was ever one of two voters could vote twice after a lost disk](former-pair-excuses-double-vote.md) | fixed | `LostDiskVoteTest.rejectsASecondVoteAfterAPairHasGrown` |
| [Below `log`, a former pair of voters excused a second vote](former-pair-excuses-restarted-candidate.md) | fixed | `LostDiskVoteTest.judgesARestartedCandidateByItsRecoveredVoters` |
| [A coordinator read from a former primary](former-primary-answers-reads.md) | fixed | `PostgresLedgerCheck.opensNoSessionOnServerThatCannotCommit` |
| [A hash collision after the end of a file was a violation](forwarded-collision-false-alarm.md) | fixed | `HashCollisionTest.leavesARefusalUndecidedIfAForwardedCallFollowsTheEndOfAFile` |
| [A listener on the leader's address got the token](forwarded-request-exposes-token.md) | fixed | `LeaderForwarderTest.listenerThatReplacesLeaderGetsNoTokenAndCannotAnswer`, `HttpConnectionTest.requestProofExpiresWithPeerConnection` |
| [A follower forwarded requests over dead connections](forwarder-reuses-half-open-connections.md) | fixed | `LeaderForwarderTest.idleConnectionIsNotReusedAfterThePeerReconnects` |
| [Two runs on Ratis 3.1.0 did not replay](freed-direct-buffer-breaks-replay.md) | fixed | `RealJvmComparisonTest.overwritesFreedBuffersWithConstant` |
| [The default campaign lost S6, because one site took all I/O errors](frequent-site-takes-all-errors.md) | fixed | `ErrorChooserTest.frequentSiteLeavesErrorsForALaterSite` |
| [One frozen executor held a campaign, or spoiled its verdict](frozen-executor-holds-campaign.md) | fixed | `StalledTasksTest` |
| [A clone without space and a rewind wait for each other](full-disk-clone-and-rewind-deadlock.md) | fixed | None; the code is [deleted](../replicated-ledger.md) |
| [A briefly full disk emptied the primary's `postgresql.conf`](full-disk-empties-primary-configuration.md) | fixed | None; the code is [deleted](../replicated-ledger.md) |
| [A nearly full disk turned runs into stored errors](full-disk-stores-error-runs.md) | fixed | `FleetTaskRunnerIT.aMachineWithAFaultReturnsOnlyResultsWithoutErrors` |
| [The documented restore could discard the newest backup](full-restore-discards-newest-backup.md) | fixed | None; the code is [deleted](../restore.md) |
| [With 32 groups, full-size runs reach the event limit](full-size-runs-of-32-groups-are-inconclusive.md) | fixed | `IdleTimeoutTest`, `WorkBudgetTest.heartbeatsDoNotReachTheEventLimit` |
| [A future of the JDK hid an `OutOfMemoryError`](future-hides-out-of-memory.md) | fixed | `CaughtExceptionTest.reportsOutOfMemoryErrorThatFutureCatches` |
| [A gap before the first entry turned off the quorum rule for a term](gap-before-first-entry-disables-quorum.md) | fixed | `SingleGapTest.checksQuorumsAfterAGapBeforeTheFirstEntry` |
| [A gate marked an old bug as introduced by a refactoring](gate-blames-harmless-refactoring.md) | fixed | `FindingComparisonTest.variantsThatFailOnlyOnTheOldBuildOffsetTheBlamingOnes` |
| [The merge gate counted one seed as many variants](gate-counts-one-seed-as-many-variants.md) | fixed | `FindingComparisonTest.variantsWithOneSeedCountOnce` |
| [With `--upgrade-from`, a gate accepted a reverted fix as pre-existing](gate-excuses-bug-of-upgrade-source.md) | fixed | `MissingEvidenceIT.theBugOfAnEarlierBuildDoesNotExcuseItsReturn`, `MuteTest` |
| [The load check ran without the settings that it needs](good-library-fails-load-check.md) | fixed | `GivenSettingsTest.loadCheckNeedsTheLoadSettings` |
| [The bundled library fails the idle voter-change check in one of a million runs](good-library-stalls-in-idle-voter-change.md) | fixed | `VoterChangeProgressIT.acceptsAbandonedCatchUpOfANodeThatLacksOnlyConfigurationEntries` |
| [Many good traces with gaps were inconclusive](good-traces-with-gaps-undecided.md) | fixed | `ClientReplyTest.findsASavedChangeBeforeAnEntryThatEveryNodeDropped` |
| [A file that grew while it was read was reported as damaged](growing-file-reported-as-damaged.md) | fixed | `TraceReadingTest.stopsAtTheFirstEndOfAGrowingFile` |
| [`growth` says that nothing was added once a campaign has 16,384 event sequences](growth-stops-at-16384-sequences.md) | fixed | `SearchPlanTest.countsEventSequencesBeyondTheBoundOfOtherKinds` |
| [The simulated gRPC client ignores flow control](grpc-client-ignores-flow-control.md) | fixed | `SimulatedClientCallTest.deliversOnlyRequestedReplies`, `SimulatedClientCallTest.failureDiscardsUnrequestedReplies` |
| [Rewriting makes a large method exceed 64 KiB](guards-make-method-too-large.md) | fixed | `LargeMethodTest` |
| [The search crashed nodes with `faults.crashes: 0`](guided-runs-ignore-zero-crashes.md) | fixed | `RequiredRunsTest.zeroCrashesTurnGuidedCrashesOff`, `GivenSettingsTest.noStepHasAFaultWhoseCountIsZero` |
| [The rest of a `.gz` file was skipped after a damaged member header](gzip-data-after-first-member-skipped.md) | fixed | `TraceReadingTest.refusesDataAfterTheLastReadableGzipMember` |
| [A power loss that only leaves connections half-open is reported as a process kill](half-open-power-loss-reported-as-kill.md) | fixed | `RaftServerTargetIT.powerLossThatLeavesConnectionsHalfOpenIsNotReportedAsKill` |
| [A wait for a mutex that another thread would release was a deadlock](handed-over-mutex-is-a-deadlock.md) | fixed | `JdkLeakTest.waitForAMutexIsADeadlockOnlyIfNoThreadReleasesIt` |
| [A handled I/O error excuses a promotion before the catch-up](handled-error-excuses-early-promotion.md) | fixed | `VoterChangeProgressIT.handledIoErrorDoesNotExemptAPromotionBeforeCatchUp` |
| [TLS handshakes prolong a failover on a machine without spare CPU](handshakes-prolong-failover.md) | fixed | `HandshakeTest`, `ConnectionLimitIT` |
| [A harmless caught exception becomes the cause of a stall](harmless-exception-names-stall.md) | fixed | `NodeThreadsTest.stallNamesNoExceptionAfterWhichItsThreadContinued`, `stallOfReplicationNamesNoExceptionThatAFollowerOutlived` |
| [A hash collision and a gap gave `wrong-apply`](hash-collision-in-gap.md) | fixed | `ClientReplyTest.reportsNoCollisionWithACallInAGap` |
| [`HEAD` requests skipped the health check and the token](head-request-skips-health-and-token.md) | fixed | `CoordinatorTest.answersHeadRequestsLikeGet` |
| [The thread count ignored the heap that long runs need](heap-estimate-ignores-operations.md) | fixed | `OperationHeapTest`, `FailureStatusIT.refusesMoreOperationsThanTheHeapHolds` |
| [Without threads, the library saw the checker's heap size](heap-size-leaks-without-threads.md) | fixed | `HostIndependenceTest.processPropertiesAreConstants` |
| [A wait for a worker's heap used up the time limit](heap-wait-consumes-time-limit.md) | fixed | `WorkerFailureTest.countsNoTimeOfOutageOrSilentWorkerOrWaitingTask` |
| [A script whose heartbeats exceeded its bandwidth blamed the bundled library](heartbeats-above-bandwidth-false-alarm.md) | fixed | `SlowTransmissionTest` |
| [`--help` exited with 0 after a write error](help-ignores-write-errors.md) | fixed | `FailureStatusIT.aTextThatCannotBeWrittenIsAnError`, `FleetIT.failsToListRunsAfterWriteError` |
| [Without the JDK's frames, code that inspects an exception's top frame was blamed](hidden-jdk-frames-blame-correct-code.md) | fixed | `ThreadStackTest` with `inspectTopFrame` |
| [The history forgot the fix of a bug that returned](history-forgets-the-fix-of-a-returned-bug.md) | fixed | `HistoryTest` |
| [The host's locale and zone reached the library](host-locale-and-zone-leak.md) | fixed | `HostIndependenceTest.jdkUsesFixedLocaleAndZoneWhileTargetIsLoaded` |
| [A node that restarted at a new address lost its host name](host-name-is-lost-with-new-address.md) | fixed | `SocketInterceptionTest.hostKeepsItsNameAndInterfaceAtANewAddress` |
| [A host's stalled deletion is reported in a group that has no pending request](host-stall-names-another-group.md) | fixed | `SeveralGroupsTest.defectOfTheHostBreaksARuleInItsGroup`, whose row for this defect used to expect the wrong group, and `stallNamesTheOldestPendingRequest` |
| [A host that opens its replicas in the background gets `group-lost`](host-that-opens-replicas-later-loses-them.md) | fixed | `SeveralGroupsTest.correctHostPasses` |
| [The page's replay command omitted an edited library](html-replay-omits-edited-library.md) | fixed | `CheckedInputsIT.thePageOfAnEditedInstallationReplaysElsewhereAndFromPrevious` |
| [A slow or hung follower exhausted the leader's heap](hung-follower-disk-exhausts-leader-heap.md) | fixed | `BacklogTest` |
| [A leader whose disk hangs stops applying, and stays the leader](hung-leader-disk-blocks-apply-without-step-down.md) | fixed | `StalledLeaderTest` |
| [A leader with a hung disk blocked two healthy voters](hung-leader-disk-blocks-healthy-majority.md) | fixed | `BacklogTest.leaderThatCannotReadTheSnapshotForItsQuorumStepsDown`, `leaderWithHungDiskStepsDown` |
| [A coordinator whose syncs hang keeps leading, blocks every upload, and reports itself healthy](hung-leader-disk-blocks-uploads.md) | fixed | `ReplicatedDatabaseTest.leaderWithBlockedFileStoreIsNotReadyAndTransfersLeadership`, `StalledLeaderTest` |
| [A hung or full disk on the primary stopped the store](hung-primary-disk-stops-store.md) | fixed | `HealthTest.failsWhileLedgerReadsButCannotWrite` |
| [With a hung trace disk, a node does not stop on SIGTERM](hung-trace-disk-blocks-exit.md) | fixed | `TraceRecorderTest.stopsWaitingForBlockedOutput` |
| [State that depends on an identity hash code passes](identity-hash-is-equal-on-all-nodes.md) | fixed | `WorkloadIT.reportsApplyThatDependsOnIdentityHashCode`, `passesApplyThatLooksUpIdentityHashCodeInStaticTable` |
| [Idle connections keep their last responses, and the node runs out of heap](idle-connections-retain-responses.md) | fixed | `HttpConnectionTest.idleConnectionRetainsNoResponse`, `errorResponseTruncatesLongMessage` |
| [A saved finding made the repaired library inconclusive](idle-crash-step-blocks-fixed.md) | fixed | `FindingEvidenceIT.aStepThatInjectsNothingOnTheFaultyBuildIsNotRequiredOfTheFixedOne` |
| [Idle forwarding connections use up the leader's limit](idle-forwarding-connections-block-leader.md) | fixed | `HttpApiIT.leavesConnectionsOfLeaderFreeAfterForwardedBurst` |
| [The stub management beans failed a correct library](idle-management-beans-fail-correct-library.md) | fixed | `RealJvmComparisonTest.returnsResultOfRealPlatform` |
| [The manual misstates how long an I/O error excuses an exception](idle-node-keeps-its-io-error-excuse.md) | fixed | `ExemptionTest` |
| [The idle timeout closes a connection during an upload](idle-timeout-closes-active-upload.md) | fixed | `HttpConnectionTest.restartsTimeoutWhenUploadBegins` |
| [The check of a voter change in an idle cluster cannot fire](idle-voter-change-check-cannot-fire.md) | fixed | `IdleVoterChangeCheckTest.ignoredChangeIsAViolationWhateverAnIdleNodeSends` |
| [A worker took an ignored request for a recorded one](ignored-request-raises-run-bound.md) | fixed | `ExchangeDeliveryTest.failsRepeatedRequestThatAnotherCoordinatorRecorded` |
| [`validate` took quadratic time in ignored vote requests](ignored-vote-requests-quadratic.md) | fixed | `ValidationWorkTest.allocatesLinearlyInIgnoredVoteRequests` |
| [A server that never drops a voter passes](ignored-voter-change-passes.md) | fixed | `ClientLevelTest.removedNodeDoesNotCountInTheFinalMajority` |
| [A violation at a recovery without `crashed` became a pass](implied-crash-discards-recovery-violation.md) | fixed | `IncarnationEndTest.passesNoViolationAtARecoveryWithoutACrashRecord` |
| [`fleet init --from` cannot import a night of 0.1.0 or 0.2.0](import-of-old-ledger-exhausts-heap.md) | fixed | `LedgerImportTest.writesResultsOfOldReleaseInBoundedTransactions` |
| [A torn copy that was restored in place was started](in-place-restore-starts-torn-copy.md) | fixed | None; the code is [deleted](../replicated-ledger.md) |
| [A crash window was reported as needing a power loss](incidental-power-loss-in-shrunk-run.md) | fixed | `AttributionIT.windowsOfOneBugAreOneGroupAndNeedNoPowerLoss` |
| [Included files used up `--time-limit`](include-consumes-time-limit.md) | fixed | `BaselineChainIT.noOtherTaskUsesTheTimeLimitOfTheSearch` |
| [A step that failed in every repetition passed](incomplete-step-in-cycle-passes.md) | fixed | `ClusterRunTest.stepThatCompletesInNoRepetitionPreventsAPass` |
| [A node's initializer read an empty copy of an enum's registry](initializer-reads-empty-enum-registry.md) | fixed | `EnumRegistryTest.reportsEscapeIfHelperOfInitializerUsesRegistry` |
| [`check` deleted its own baseline or input in `previous/`](input-in-previous-is-deleted.md) | fixed | `OutputDirectoryTest.refusesToReplaceAnInputInPrevious`, `OutputReuseIT.refusesABaselineThatItWouldReplace` |
| [An install sweep omitted the end of the install](install-phase-ends-early.md) | fixed | `SweepCompletenessTest.installSweepIncludesTheCallsThatFollowThePhase` |
| [An install sweep omits work that a timer delays](install-sweep-misses-delayed-work.md) | fixed | `SearchLimitsIT.installSweepIncludesWorkThatATimerDelays` |
| [After `chown -R`, a crashed store member discarded or refused its own files](intact-directory-discarded-after-chown.md) | fixed | None; the code is [deleted](../replicated-ledger.md) |
| [A newer PostgreSQL client package made every member discard its data](intact-store-moved-aside-as-damaged.md) | fixed | None; the code is [deleted](../replicated-ledger.md) |
| [An interrupt closed a channel only with simulated threads](interrupt-bug-passes.md) | fixed | `ExecutorTasksTest.interruptClosesChannelAndEndsWithItsTask` |
| [An interrupt did not end a virtual thread's socket call](interrupt-does-not-end-virtual-thread-socket-read.md) | fixed | `SocketInterceptionTest.interruptOfVirtualThreadClosesItsSocket` |
| [An interrupt left the socket of a channel with a cancelled key open](interrupt-leaves-registered-socket-open.md) | fixed | `RealSocketComparisonTest`, with `SelectorPrograms.interruptBlockedChannelWithCancelledKey` |
| [Each interrupted `fleet backup` left a partial copy](interrupted-backup-leaves-draft.md) | fixed | `AtomicFilesTest` |
| [A clone that was interrupted after its control file blocked the election](interrupted-clone-blocks-election.md) | fixed | None; the code is [deleted](../replicated-ledger.md) |
| [An interrupted cluster creation cannot be repeated](interrupted-cluster-creation-blocks-directory.md) | fixed | `ClusterDirectoryTest.repeatsInterruptedCreationWithNewPeerKey`, `neverDeletesNodeThatHasRun` |
| [A kill during the store's first start left it unusable](interrupted-first-start-never-recovers.md) | fixed | None; the code is [deleted](../replicated-ledger.md) |
| [`formatStorage` throws when it is repeated after a late crash](interrupted-format-cannot-be-repeated.md) | fixed | `RecoveryTest.repeatsFormatThatWroteItsHardState` |
| [Keeping an interrupted night as the baseline lost all history](interrupted-night-has-no-history.md) | fixed | `OutputDirectoryTest.anInterruptedCampaignStandsForItsBaselineUntilItFinishes` |
| [A gap in an interrupted recovery excused the loss of uncommitted entries](interrupted-recovery-excuses-lost-entries.md) | fixed | `SingleGapTest.keepsPromisesAcrossAnInterruptedRecovery` |
| [A member that crashed while Patroni deleted its directory never started again](interrupted-removal-blocks-election.md) | fixed | None; the code is [deleted](../replicated-ledger.md) |
| [A power loss during a rewind stopped the store](interrupted-rewind-blocks-election.md) | fixed | None; the code is [deleted](../replicated-ledger.md) |
| [A rewind destroyed the second copy of acknowledged commits](interrupted-rewind-destroys-second-copy.md) | fixed | None; the code is [deleted](../replicated-ledger.md) |
| [An interrupted voter change leaves a learner](interrupted-voter-change-leaves-learner.md) | fixed | `InterruptedVoterChangeIT`, `LearnerRemoverTest` |
| [A finding read as fixed without a `-D` option that the library finds by iterating](iterated-property-reads-as-fixed.md) | fixed | `MissingEvidenceIT.aPassWithoutAnIteratedPropertyIsNoFix`, `MissingEvidenceIT.aPropertyThatALoopOnlyCopiesPreventsNoFix` |
| [Only the first line of `JAVA_OPTS` reached the JVM](java-opts-after-first-line-dropped.md) | fixed | `FailureStatusIT.everyLineOfJavaOptsReachesTheJvm` |
| [`javac` failed with the library's jar on the class path](javac-fails-against-raft-jar.md) | fixed | `ClassPathTest.javacFindsNoSourcesOfTheLibrary` |
| [A run opened real TCP connections through the JDK](jdk-opens-real-connections.md) | fixed | `JdkLeakTest.reportsEscape` |
| [A repeated voter change got 200 from a deposed leader](joined-voter-change-returns-stale-voters.md) | fixed | `InterruptedVoterChangeIT.isolatedLeaderDoesNotJoinPendingChange` |
| [A joint change before the leader's first commit was reported as unsafe](joint-change-before-own-term-commit.md) | fixed | `ModelSearchTest.keepsThePromisesWithAJointChangeBeforeTheFirstCommit` |
| [JUnit treated a workload as a dependency](junit-disables-workload-assertions.md) | fixed | `ClassPathBundleTest.treatsWorkloadsResourcesAndVariedAdaptersLikeTheAdapter` |
| [JUnit passed without the user's workload](junit-drops-workload.md) | fixed | `ClassPathBundleTest.findsAWorkloadThatOnlyTheLoaderOfTheTestSees`, `CheckedInputsIT.aCopyOfTheLibraryOnTheModulePathIsNotChecked` |
| [JUnit's `checkCampaign` made no run in a JVM with a `-D` option](junit-fails-with-any-system-property.md) | fixed | `CrashpointTest`, whose JVM has such an option |
| [`check` refused a finding of the JUnit extension](junit-finding-refused-by-saved-findings.md) | fixed | `CheckedInputsIT.aSavedFindingMayNameItsTargetByTheAdapterClassAsJUnitDoes` |
| [JUnit's merge gate gave the old build the new build's resources](junit-gate-gives-old-build-new-resources.md) | fixed | `ClassPathBundleTest.resourcesOfTheLibraryBelongToItsBuild` |
| [Under JUnit, a directory of resources could not be looked up](junit-hides-directories-of-resources.md) | fixed | `ClassPathBundleTest.treatsWorkloadsResourcesAndVariedAdaptersLikeTheAdapter` |
| [JUnit ran another adapter than the annotated one](junit-ignores-annotated-adapter.md) | fixed | `TargetBundleTest.prefersTheDeclarationsOfTheAdapterToThoseOfTheLibrary` |
| [JUnit ignored `environment.properties` in a directory of resources](junit-ignores-environment-file-in-resource-directory.md) | fixed | `ClassPathBundleTest.treatsWorkloadsResourcesAndVariedAdaptersLikeTheAdapter` |
| [JUnit could not confirm a finding with a directory of modules](junit-module-path-directory.md) | fixed | `ClassPathsTest.expandsADirectoryOfModules` |
| [Under JUnit, a threaded library hung in a run without faults](junit-reports-false-hang-on-ratis.md) | fixed | `CheckedInputsIT.theCheckersOwnJarsAmongTheDependenciesChangeNoRun` |
| [The manual's JUnit test was inconclusive on its own adapter](junit-snippet-is-inconclusive.md) | fixed | `ShippedFilesTest.junitSnippetOfTheManualIsPartOfTheExampleTest`, `ReplicaCrashTest.survivesCrashes` |
| [Two JUnit tests overwrote one finding file](junit-tests-overwrite-a-finding-file.md) | fixed | `GateTest.aLaterFindingWithTheSameIdKeepsTheEarlierFile` |
| [The default charset was the host's](junit-uses-the-hosts-charset.md) | fixed | `HostIndependenceTest.defaultCharsetIsUtf8WhileTargetIsLoaded` |
| [A JVM that could not start exited as a violation](jvm-start-failure-is-violation.md) | fixed | `FailureStatusIT.aJvmThatRunsNothingGivesNoVerdict` |
| [A worker with `-verbose:gc` hung](jvm-stdout-hangs-worker.md) | fixed | `FleetTest.executorIgnoresStopSignalsAndMayPrintToStandardOutput` |
| [TCP's timeouts ignored `getTimeScale`](keepalive-ignores-the-time-scale.md) | fixed | `TcpTransportTest.keepaliveAndConnectTimeoutFollowTheTimeScale` |
| [A kill split the baseline between two directories](kill-splits-baseline.md) | fixed | `OutputDirectoryTest.aKillOrPowerLossAtAnyCallKeepsTheLastReportAndEveryForeignFile` |
| [A killed monitor of a store member was never restarted](killed-monitor-is-not-restarted.md) | fixed | None; the code is [deleted](../replicated-ledger.md) |
| [A killed child JVM removed a finding](killed-replay-jvm-drops-finding.md) | fixed | `CheckedInputsIT.aKilledChildJvmIsReplaced`, `BaselineChainIT.noFailedTaskRemovesAFinding` |
| [A kill during the first start on a SQLite ledger of 0.3.0 prevented the next start](killed-upgrade-of-wal-ledger-is-refused.md) | fixed | `SqliteFilesTest` |
| [A muted or pre-existing bug cancelled a sweep's second pass](known-bug-cancels-second-pass.md) | fixed | `FirstCrashSelectionTest.onlyABlockingFindingSavesTheSecondPass` |
| [A file copy of a former only voter leads beside the grown group](l1-old-only-voter-leads-alone.md) | fixed | `RestoreIT.fileCopyOfOnlyVoterDoesNotLeadAndIsExported`, `CopyDetectorTest` |
| [`--trust-disk` on a file copy loses an acknowledged write](l3-trust-disk-loses-writes.md) | fixed | `RestoreIT.fileCopyOfOnlyVoterDoesNotLeadAndIsExported`, `CopyDetectorTest.marksCopyAsLostOnce` |
| [A failed run lost the other runs of its task](l6-failed-task-loses-violations.md) | fixed | `FleetTaskRunnerIT.aFailedRunCostsNoOtherRun`, `FleetTest.completesTaskWithoutStepThatEndsItsJvm`, `LedgerTest.retriesFailureOnOtherWorkerAndFinallyAlone` |
| [A restored ledger went unnoticed after the workers restarted](l7-restored-ledger-unnoticed.md) | fixed | `FleetTest.noticesRestoredLedgerAfterWorkerRestart`, `WorkerFailureTest.noticesRestoredLedgerThatHasCountedPastLostRevision` |
| [A lack of memory in one pass of a sweep omits a crash](lack-of-memory-omits-a-crash-of-a-sweep.md) | fixed | `FirstCrashSelectionTest.lackOfMemoryInOnePassOmitsNoCrashSilently` |
| [A lambda over an enum's registry was an escape](lambda-over-enum-registry-is-escape.md) | fixed | `EnumRegistryTest.readsAliasOfRegistryLikeRealJvm`, with `addBesideLambda` |
| [A lambda does not initialize its interface](lambda-skips-interface-initializer.md) | fixed | `RealJvmComparisonTest.initializesClassesOfEachNodeLikeRealJvm`, with `initializeInterfaceOfLambda` |
| [A command of 16 MiB deposes the leader and never commits on a slow link](large-command-fails-on-slow-link.md) | fixed | `PeerReceiverTest.repeatsHeartbeatOnceForEachHalfMebibyteOfLongFrame` |
| [A node could not restart in the heap in which it ran](large-segment-prevents-restart.md) | fixed | `BacklogTest.recoveryLoadsNoCompactedEntries`, `LastBatchRecoveryTest.copiesSegmentOfSeveralWindowsIfIndexIsAbsent` |
| [Values of 1 MB exhausted a worker's heap](large-values-exhaust-the-heap.md) | fixed | `CommandSizesTest.onlyAGeneratedRunLimitsItsLargeValues`, `OperationHeapTest.largeValuesLimitTheThreadCount` |
| [Generated commands of the largest size go to up to four groups](largest-commands-go-to-four-groups.md) | fixed | `SeveralGroupsIT.generatedCommandsOfAnExactSizeGoToOneGroup` |
| [Damage to the last acknowledged batch passed for a torn write](last-synced-batch-cut-silently.md) | fixed | `LastBatchRecoveryTest.stopsOnDamageAtEachByteOfAcknowledgedBatches` |
| [A stop on a background error of RocksDB was blamed on the library](late-background-error-blamed.md) | fixed | `ExemptionTest.errorThatIsCaughtAgainExemptsAStopInOtherWords` |
| [SOFAJRaft's first finding and S8 take longer than in release 0.4.0](late-error-sites-are-tried-last.md) | fixed | `ErrorChooserTest.lateSitesOfALongRecoveryDoNotWaitForTheOthers` |
| [A failure more than 5 s after a slowed loop was blamed](late-failure-after-slowed-loop-is-blamed.md) | fixed | `SlowLoopCheckTest.lateFailureThatASlowedLoopCausesIsInconclusive` |
| [A fleet's late tasks had no deadline](late-fleet-tasks-miss-the-deadline.md) | fixed | `TaskDeadlineTest`, `VerdictDeadlineIT.runsThatStartAfterTheDeadlineAreErrorsWithTheirSeeds` |
| [A full restore discards the newest backup if that starts after the election](late-newest-backup-is-discarded.md) | fixed | `BackupTest.exportTakesTheNewestLogAndChangesNothing` |
| [The late result of a task with a failed run was a conflict](late-result-of-failed-run-dropped.md) | fixed | `WorkerFailureTest.mergesLateResultOfTaskThatSkippedStep`, `CampaignTasksIT.aLateResultOfAFailedTaskAddsItsFindings` |
| [A guided run missed its addressed fault](later-step-changes-earlier-trace.md) | fixed | `GuidedRunTest`, `ArchitectureIT.simulatorDoesNotReadLaterSteps` |
| [A shorter log of a later term hid a copy's missing entries from an export](later-term-hides-missing-entries-of-copy.md) | fixed | `MixedCopyExportTest` |
| [The ledger's leader can read a damaged number or text before a page check stops it](leader-reads-damaged-number-or-text.md) | fixed | `DamagedStateTest.transactionOnDamagedTextOrNumberFails`, `readOfDamagedWriteAheadLogFails`, `exceptionOfWorkIsReplacedOnlyIfItReadDamage`, `installFindsDamageOfReceivedFile` |
| [A follower that stored its leader in place of its vote got `double-vote`](leader-stored-in-place-of-vote.md) | fixed | `ModelSearchTest.keepsThePromisesWhenALeaderReplacesAVote`, `LegalBehaviourTest` |
| [A leader whose disk blocks keeps leading, so no backup can be taken](leader-with-blocked-disk-keeps-leading.md) | fixed | `StalledLeaderTest.successorServesBackupThatBlockedLeaderCannot` |
| [A leader with a degraded link keeps leading, and no write succeeds](leader-with-degraded-link-keeps-leading.md) | fixed | `PeerReceiverTest.repeatsHeartbeatOnceForEachHalfMebibyteOfLongFrame` |
| [Without `step`, a leader that recorded no election passed](leader-without-election-passes-without-steps.md) | fixed | `UnorderedQuorumTest.checksAnElectionThatOnlyAnEntryShows` |
| [Without `step`, the end of a file excused a commit that no leader made](leaderless-term-excuses-commit.md) | fixed | `LeadershipEndTest.passesNoCommitInATermWithoutALeader`, `LeadershipEndTest.acceptsACommitPastTheLeadersFileOnlyIfAMessageCanCarryIt` |
| [The search seldom combines latent damage with a fault cycle](leak-after-damage-seldom-found.md) | fixed | `DeclaredPromisesIT.reportsOnlyTheMutant`; `GeneratedFaultsTest` |
| [A trusted learner makes its restarted only voter lost](learner-leader-makes-only-voter-lost.md) | fixed | `BackupTest.exportTakesTheNewestLogAndChangesNothing` |
| [A backup of the ledger can lack a file, and its restore is never ready](ledger-backup-lacks-damaged-file.md) | fixed | `ReplicatedDatabaseTest.backupHoldsFileThatIsFoundDamagedMeanwhile`, `damagedFileIsKeptUntilAnIntactCopyReplacesIt`, `LostFilesTest` |
| [A restore from replicas with a long log fails after 10 s](ledger-restore-times-out-on-long-log.md) | fixed | `LedgerBackupsTest.restoresLogWhoseReplayOutlastsRequestTimeout` |
| [A legal variant sent a replaced entry](legal-variant-reads-replaced-segment.md) | fixed | `LegalVariantIT.logWithAGapSendsNoReplacedEntry` |
| [A library that stores an identity hash code passes](library-hash-is-equal-after-restart.md) | fixed | `SaltedRecoveryIT` |
| [`check` failed if `builds/` was on another file system](linked-builds-directory-blocks-check.md) | fixed | `OutputDirectoryTest.movesJarsFromAnotherFileSystem` |
| [A run that lists the system properties depended on the JVM](listed-properties-depend-on-the-jvm.md) | fixed | `RunIndependenceTest.listedPropertiesDoNotDependOnTheJvm` |
| [A listing of the system properties hid the races that followed it](listing-of-properties-hides-races.md) | fixed | `RunIndependenceTest.preemptionResumesAfterAListingOfProperties`, `preemptionResumesAfterAnUnfinishedListingOfProperties`, `threadSuspendedInForEachOfThePropertiesHoldsNoRealMonitor` |
| [A node that was restored with its trace from a live backup repeated an incarnation](live-backup-repeats-incarnation.md) | fixed | `TraceFileTest.advancesIncarnationAfterLiveBackup`, `ClockIncarnationTest.acceptsARolledBackDisk` |
| [A file copy of a running 0.3.0 store was trusted](live-copy-of-earlier-store-is-trusted.md) | fixed | None; the code is [deleted](../replicated-ledger.md) |
| [A file copy of a running store member was promoted, and lacked commits](live-copy-of-store-member-loses-commits.md) | fixed | None; the code is [deleted](../replicated-ledger.md) |
| [A live finding left the baseline when another finding of its group was fixed](live-finding-leaves-history-as-fixed.md) | fixed | `VerdictPropertyTest.aFindingThatAnotherBugHidesOutlastsTheFixOfItsGroup` |
| [`cluster load` exits with 3 although its clients saw lost writes](load-loses-violation.md) | fixed | `ClusterLoadCommandTest` |
| [`cluster load` omits an outage that lasts until its end](load-omits-final-outage.md) | fixed | `LoadStatisticsTest` |
| [`cluster load` overstates the throughput of many clients](load-overstates-throughput.md) | fixed | `ClusterLoadCommandTest.dividesWritesByMeasuredDuration` |
| [A stored stall under load read as fixed, although its run still stalled](load-stall-finding-reads-as-fixed.md) | fixed | `LoadSettingsIT.stallOfAFindingFileIsInconclusive`, `BaselineIT.stallWithoutTheLoadSettingsIsNoFix` |
| [The throttle of the load turns a stalled transfer into a pass](load-throttle-hides-stall.md) | fixed | `ThrottledLoadIT`, `LoadThrottleTest.onlyRepeatedTransfersAtALowerRateMayHideAStall` |
| [A local Ratis campaign keeps gigabytes of freed memory](local-campaign-keeps-freed-memory.md) | fixed | `DirectMemoryCollectorTest.trimsOnceTheFreedBytesAddUpToMinimumGrowth` |
| [The log of a stall lost the lines about its cause](log-of-a-stall-loses-its-cause.md) | fixed | `LibraryLogTest.repeatedMessagesDoNotEvictTheCauseOfAStall` |
| [A correct library with a quota on its log got `no-progress`](log-quota-refusal-is-no-progress.md) | fixed | `MissedBugsIT.acceptsLeaderThatRefusesLargeCommandsUntilASnapshot` |
| [A log quota that one snapshot request did not free got `no-progress`](log-quota-still-gets-no-progress.md) | fixed | `MissedBugsIT.acceptsQuotaThatCountsEntriesRetainedBehindASnapshot` |
| [The leader replicates to a listener that has no `peer-key`](log-sent-to-listener-without-peer-key.md) | fixed | `PeerConnectionsTest`, `LeaderForwarderTest` |
| [A finite loop took seconds of virtual time](long-loop-becomes-stall.md) | fixed | `SchedulingTest.finiteLoopTakesLittleVirtualTime` |
| [Some finite loops count as busy waits](loop-in-callee-becomes-stall.md) | fixed | `LongLoopTest.loopThatEndsPasses`, `scriptedStepOutlastsALoopThatEnds` |
| [A loop in the JDK or in a dependency ends the whole search](loop-outside-library-ends-search.md) | fixed | `SearchTaskRunnerTest.aBlockedRunIsAnErrorWithItsSeedAndStackAndCostsNoOtherRun`, `endsSearchAtFourthBlockedRun` |
| [A loop that advances in the library's shared state was reported as endless](loop-over-shared-library-state-is-reported-as-endless.md) | fixed | `LongLoopTest.loopThatAdvancesInASharedObjectIsInconclusive`, `loopThatAdvancesInASharedFieldOfTheLibraryIsInconclusive` |
| [A loop that advances in a dependency's static object was reported as endless](loop-over-shared-object-is-reported-as-endless.md) | fixed | `LongLoopTest.loopThatAdvancesInASharedObjectIsInconclusive`, `loopThatOnlyReadsASharedObjectIsHung` |
| [A deleted key could return unnoticed](lost-delete-hidden-by-next-write.md) | fixed | `ClientLevelTest.deletesKeysThatNoLaterWriteReplaces` |
| [Below claim level LOG, the loss of a durable but unacknowledged entry is answered "correct"](lost-durable-entry-is-answered-correct-below-log-level.md) | fixed | `ReadBackBelowLogTest.lossOfAnUnacknowledgedDurableEntryIsUnknown`, `ClaimLevelAgreementIT` |
| [A report listed effects as lost that a mask had kept](lost-effects-ignore-masks.md) | fixed | `FindingEvidenceIT.theLostEffectsOmitWhatAMaskKeeps` |
| [A power loss undid `setLength` but kept a later rename, which ext4 cannot do](lost-set-length-is-blamed-on-ext4.md) | fixed | `DiskModelTest.extensionIsAJournalEntry` |
| [A recovery could lose an entry whose acknowledgement lay in a lost tail](lost-tail-hides-promise-from-later-recovery.md) | fixed | `CausalPromiseTest` |
| [A loss that only a peer's trace shows passed on a disk of unknown origin](lost-tail-passes-on-disk-of-unknown-origin.md) | fixed | `UnorderedValidatorTest.usesTheLeadersRecordOfAnAcknowledgementInALostTail`, `RestoreIT.volumeSnapshotCausesNoFalseAlarm` |
| [Promises in a lost tail went unchecked after a node's first lost disk](lost-tail-unchecked-after-lost-disk.md) | fixed | `CausalPromiseTest.rejectsALostEntryOfALaterDisk`, `CausalPromiseTest.rejectsALostVoteOfALaterDisk` |
| [No disk model left the zeros of an interrupted truncation](lost-truncation-never-zeroes-its-block.md) | fixed | `DiskModelTest.lostTruncationMayLeaveTheZerosOfItsBlock`, `RecordedStatesTest.linuxModelLeavesTheRecordedState` |
| [Below `log`, two kinds of second vote after a lost disk passed](lost-vote-released-early-below-log.md) | fixed | `LostDiskVoteTest.judgesTheLeadersOwnVoteWithoutALog`, `LostDiskVoteTest.keepsALostVoteAfterAnAcknowledgementOfAnOldEntry` |
| [Below claim level `log`, a recovery without an applied voter change passed](lost-voter-change-passes-below-log.md) | fixed | `ClientReplyTest.findsALostChangeWithoutALog` |
| [`settle_under_load` blamed the bundled library at a low bandwidth](low-bandwidth-load-check-false-alarm.md) | fixed | `MissedBugsIT.reportsSaturatedLinkAsInconclusive` |
| [A team cannot attach to its campaign after its highest priority was lowered](lowered-priority-prevents-attaching.md) | fixed | `FleetSharingTest.attachesAfterHighestPriorityWasLowered` |
| [A voter change turned off the majority check below claim level LOG](majority-unchecked-after-voter-change.md) | fixed | `RatisIT.checksOnlyAMajorityOfEveryRequestedVoterSet` |
| [Below claim level LOG, a majority that needs a new voter is not checked](majority-with-new-voter-is-unchecked-below-log-level.md) | fixed | `MajorityAfterChangeIT` |
| [A jar's `Class-Path` was followed by `replay` but not by `check`](manifest-class-path-differs-between-check-and-replay.md) | fixed | `TargetBundleTest.ignoresTheClassPathOfAManifest` |
| [A night with about 670 findings had no verdict and no finding files](many-findings-cost-the-verdict.md) | fixed | `CampaignTasksIT.noMergeTransfersTheFilesOfAFinding` |
| [A campaign with about 20,000 findings fails on a fleet](many-findings-exceed-merge-result.md) | fixed | `FleetTest.mergesStateBeyondSizeOfOneCompletion`, `LargeMergeTest` |
| [Requests with many short headers exhausted the heap](many-short-headers-exhaust-heap.md) | fixed | `HttpConnectionTest.limitsHeaderCount` |
| [A busy wait on a map takes minutes, and so does a real hang](map-busy-wait-takes-minutes.md) | fixed | `LongLoopTest.loopThatEndsPasses` (`awaitMapValue`, `carryValueWhileWaiting`) |
| [Storing the same bytes into a mapping after a failed `force` was no write](mapped-rewrite-after-failed-force-is-lost.md) | fixed | `WriteCallsTest.makesExpectedWrites` |
| [A masked run with a restore reports a crash window that does not exist](masked-restore-invents-crash-window.md) | fixed | `RestoredClusterIT.masksApplyToThePowerLossAfterARestore` |
| [The provider of the cached MD5 had no other algorithm](md5-provider-has-no-other-algorithm.md) | fixed | `DigestCallsTest.providerHasTheOtherAlgorithmsOfTheJdk` |
| [The example of a merge gate could never pass on a whole server](merge-check-example-never-passes-on-a-server.md) | fixed | none; the refusal was checked with `check examples/merge-check.yaml --target raft-server` |
| [While the ledger cannot commit, `/metrics` keeps its last healthy values](metrics-freeze-while-ledger-is-down.md) | fixed | `SlowLedgerTest.answersExchangeThatOutlastsClientTimeoutAndReportsDelay` |
| [`check --attach` of a campaign of 0.2.0 writes no `summary.json`](migrated-attach-writes-no-summary.md) | fixed | `RegressionScriptsIT` |
| [A SQLite migration needed twice the documented space](migration-needs-twice-the-ledger-size.md) | fixed | `LedgerFileTest.storesLargeTransactionOnlyOnce` |
| [Keys without effect were accepted](min-runs-ignored-beside-runs.md) | fixed | `GivenSettingsTest.refusesKeysThatNoRunCanSatisfy` |
| [The final reads drop a key after one miss](missed-key-is-not-read-again.md) | fixed | `ClientRequestsTest` |
| [A missing file sync was also reported as a missing directory sync](missing-file-sync-blamed-on-directory-sync.md) | fixed | `DiskModelTest.listsLostWritesOfAFileThatWasReplacedAgain` |
| [A node without a segment and with a damaged index starts from its snapshot](missing-log-with-damaged-index-is-accepted.md) | fixed | `LastBatchRecoveryTest.stopsOnMissingSegmentAndDamagedIndex` |
| [A missing sync took an unrelated bug into its group](missing-sync-groups-unrelated-bug.md) | fixed | `BaselineIT.threeNightsAreReportedAsNewOngoingAndFixed` |
| [Below claim level LOG, a mixed history with abandoned voters is answered "correct"](mixed-history-is-answered-correct-below-log-level.md) | fixed | `ReadBackBelowLogTest` |
| [A thread never got a monitor that its owner kept retaking](monitor-starvation-is-permanent.md) | fixed | `SchedulingTest.waiterGetsLockThatOwnerKeepsRetaking` |
| [A remaining bug read as fixed if it needed an early fault at another call](moved-early-fault-reads-as-fixed.md) | fixed | `RerunBudgetIT.aBugThatNeedsAnEarlyFaultAtAnotherCallIsNoFix` |
| [Netty's HTTP encoder could not be initialized in the simulation](moved-static-initializer-has-another-name.md) | fixed | `RaftServerTargetIT.passesEveryCheckOfVerifyTarget` |
| [`mutants/build` fails in a release that its user cannot write](mutants-build-needs-writable-release.md) | fixed | `.ci/release` |
| [The mute of a carried finding "matched no finding"](mute-of-carried-finding-matches-nothing.md) | fixed | `BaselineChainIT.aMuteMatchesACarriedFinding` |
| [A muted finding hid a probe's other violation](muted-finding-clears-deferred-violation.md) | fixed | `ViolationReviewTest.confirmsEveryViolationOfOneSymptom` |
| [Some name lookups reach the host's resolver without an escape](name-lookups-reach-real-resolver.md) | fixed | `NameLookupTest` |
| [A new bug was counted as ongoing](new-bug-shown-as-ongoing.md) | fixed | `VerdictPropertyTest.ongoingFindingDoesNotHideANewOneOfItsGroup` |
| [`Channels.newChannel` of a file stream was no `FileChannel`](new-channel-of-file-stream-skips-sync.md) | fixed | `WriteCallsTest.makesExpectedWrites` |
| [In an upgrade, the new build's client calls servers of the earlier build](new-client-blames-upgraded-server.md) | fixed | `ClientLevelTest.clientsKeepTheEarlierBuild` |
| [Below claim level LOG, a new snapshot's content under old metadata is answered "correct"](new-content-under-old-metadata-passes-below-log-level.md) | fixed | `ReadBackBelowLogTest.newContentUnderOldMetadataIsIncorrect`, `stateBeyondEveryAppliedCommandMustFollowFromTheLog` |
| [The manual's restore of one node failed on an abandoned backup](newer-backup-never-catches-up.md) | fixed | None; the code is [deleted](../restore.md) |
| [A full restore discarded the newest backup if its node was a learner](newest-backup-of-learner-is-discarded.md) | fixed | None; the code is [deleted](../restore.md) |
| [The class-data archive was never recorded on JDK 25](no-class-archive-on-jdk-25.md) | fixed | `.ci/report` |
| [Two nodes ran on one directory](no-lock-on-data-directory.md) | fixed | `DirectoryLockTest.refusesSecondNodeInThisProcessAndInAnother` |
| [A restart needed space for a copy of the last segment](no-restart-on-nearly-full-disk.md) | fixed | `LastBatchRecoveryTest.repairsUnacknowledgedBatchWithoutCopyingTheSegment` |
| [A node directory of another cluster replaces acknowledged writes](node-directory-of-another-cluster-joins.md) | fixed | `RestoreIT.backupOfSeveralChunksCreatesAnotherCluster` |
| [A node had an address but no network interface](node-has-no-network-interface.md) | fixed | `SocketInterceptionTest.hostKeepsItsNameAndInterfaceAtANewAddress`, `NameLookupTest.hostHasOnlyTheSimulatedLoopbackInterface` |
| [Node names in paths turned one finding into five](node-names-multiply-findings.md) | fixed | `AttributorTest.signatureOmitsTheNodeNameInAPath`, `SignaturesTest`, `TargetVerifierIT.rejectsFileRolesThatDifferBetweenNodes` |
| [A finding had another trace on another JDK if a message held a float](number-digits-depend-on-the-jdk.md) | fixed | `JdkLeakTest.numberHasTheSameDigitsOnEveryJdk` |
| [A client of 0.3.0 got a decoder error from an upgraded coordinator](old-client-gets-decoder-error.md) | fixed | `CoordinatorTest.sendsNoStatusToOtherBuild` |
| [A gap weakened several rules until the next restart](old-gaps-weaken-rules.md) | fixed | `RuleInvarianceTest.keepsTheVerdictWithADistantGap` |
| [A hard state older than the log hid missing entries from an export](old-hard-state-hides-missing-entries-from-export.md) | fixed | `DamagedExportTest.hardStateOfEarlierTermDoesNotHideTruncation` |
| [Nodes share the static fields of an interface compiled before Java 8](old-interface-fields-are-shared.md) | fixed | `OldInterfaceTest` |
| [A campaign on the Netty of ZooKeeper 3.6.2 ran out of heap](old-netty-retains-incarnations.md) | fixed | `KnownDependenciesTest.isolatesTheBootstrapOfNettyWithSimulatedSockets` |
| [With `on_apply`, a node could use any voters since its last snapshot](on-apply-accepts-any-old-voters.md) | fixed | `ConfigurationOnApplyTest` |
| [With `on_apply`, one dropped event turned the quorum rules off](on-apply-gap-disables-quorum-rules.md) | fixed | `ConfigurationOnApplyTest.checksCommitsAfterAGap` |
| [A node applied commands after `onFailure`](on-failure-precedes-stop.md) | fixed | `RequestOutcomeTest.nodeHasStoppedWhenItReportsFailure` |
| [After one run with an error, a local campaign saved nothing for its resumption](one-error-stops-the-resume-log.md) | fixed | `StoredTasksTest` |
| [One missing step discarded a violation that earlier steps proved](one-missing-step-discards-violation.md) | fixed | `IncarnationEndTest.keepsAViolationThatPrecedesAMissingStep` |
| [An error in one recovery ended a whole sweep](one-recovery-error-ends-the-sweep.md) | fixed | `FirstCrashSelectionTest.anErrorOfOneRecoveryCostsOnlyItsOwnCrash` |
| [A connection stalls for ever after a one-way partition](one-way-partition-hides-reset.md) | fixed | `TcpTransportTest.unacknowledgedWriteLearnsOfAPowerLossAfterAOneWayPartition`, `connectIsRefusedAfterAOneWayPartition` |
| [One worker with another `-D` option failed a campaign](one-worker-property-fails-campaign.md) | fixed | `BaselineChainIT.aWorkerWithOtherSystemPropertiesPassesItsTaskOn` |
| [A library that never opens an online backup passes](online-backup-never-required.md) | fixed | `BackupRestoreIT.reportsOnlyTheMutant`, with `check-examples/backup-never-opens` |
| [A store of one member needs an operator if it crashes right after `chown -R`](only-store-member-refused-after-chown.md) | fixed | None; the code is [deleted](../replicated-ledger.md) |
| [In a full restore, an only voter discarded the newer backup of its learner](only-voter-ignores-newest-backup-of-learner.md) | fixed | None; the code is [deleted](../restore.md) |
| [An only voter with a log quota got `no-progress`](only-voter-log-quota-false-alarm.md) | fixed | `MissedBugsIT.acceptsOnlyVoterWithLogQuota` |
| [The checker rolled back the only voter](only-voter-loses-disk-after-settle-under-load.md) | fixed | `DiskLossIT.onlyVoterKeepsItsDiskWhicheverStepRemovedTheOthers` |
| [A probe passed an only voter that had lost acknowledged entries](only-voter-probe-hides-lost-entries.md) | fixed | `OnlyVoterProbeIT.lossOfEntriesAcknowledgedToARemovedLeaderIsAViolation` |
| [A probe passes an only voter whose acknowledgement a later term has released](only-voter-probe-ignores-released-acknowledgement.md) | fixed | `ReadBackBelowLogTest.laterHistoryBindsAnOnlyVoterIfAnEarlierLeaderCanCountItsAcknowledgement` |
| [A campaign on SOFAJRaft stays incomplete after a probe of an only voter](only-voter-probe-is-deferred.md) | fixed | `OnlyVoterProbeIT.entryThatARecoveryAppendsIsNotComparedWithLaterHistory` |
| [The checker's own writes filled a log quota, which got `no-progress`](only-voter-quota-with-large-values-false-alarm.md) | fixed | `MissedBugsIT.acceptsOnlyVoterWithLogQuota` |
| [An only voter that refuses every large command passes](only-voter-refuses-large-command-passes.md) | fixed | `MissedBugsIT.judgesOnlyVoterThatRefusesLargeCommand` |
| [A finding read as fixed without its `-D` option once the library computed that name](option-renamed-to-computed-reads-as-fixed.md) | fixed | `MissingEvidenceIT.aPassWithoutAPropertyThatTheTargetMayReadIsNoFix` |
| [An orphaned `pg_rewind` overwrote the next clone](orphaned-rewind-writes-into-clone.md) | fixed | None; the code is [deleted](../replicated-ledger.md) |
| [A constant of another enum that an enum registers is lost](other-enums-constant-is-lost.md) | fixed | `RealJvmComparisonTest.reportsEscapeIfEnumRegistersConstantOfOtherEnum` |
| [An error in an edited scenario discarded a finding that replays](out-of-memory-in-ranking-drops-finding.md) | fixed | `ShrinkerTest.anErrorInAnEditedRunDoesNotCostTheFinding` |
| [`check` deleted files that it had not written](output-deletes-foreign-files.md) | fixed | `OutputDirectoryTest.aKillOrPowerLossAtAnyCallKeepsTheLastReportAndEveryForeignFile` |
| [A coordinator dropped the notice that a run is overdue](overdue-notice-dropped.md) | fixed | `ExchangeDeliveryTest.reportsOverdueRetryToWorkerThatWaitsForAnotherTask` |
| [A backup could publish another backup's partial file](overlapping-backups-publish-partial-file.md) | fixed | `BackupTest.backupNeverPublishesFileOfOverlappingCall` |
| [A library's overrides of redirected methods never ran](overrides-are-skipped.md) | fixed | `RealJvmComparisonTest.returnsResultOfRealJvm` |
| [A configuration or trace within the size limits exhausted the heap](oversized-inputs-exhaust-the-heap.md) | fixed | `YamlAliasTest.refusesStepsThatManyProfilesInherit` |
| [The harness repaired a durable state from the node's own snapshot](own-snapshot-repairs-durable-state.md) | fixed | `DurableWorkloadIT.reportsStoreThatIsNotFlushed` |
| [A progress check takes its own writes for a download, and waits ten times too long](own-writes-prolong-a-progress-wait.md) | fixed | `DiskGrowthTest` |
| [A link stays paced after a fault, so a library with a transfer timeout is reported as stalled](pacing-outlasts-its-fault.md) | fixed | `TransferTimeoutIT.transferSucceedsAfterASlowPeriod`, `TransferPacerTest.renewedCreditEndsPacing`, `TransferPacerTest.pacingEndsAfterAHundredElectionTimeouts`, `TransferPacerTest.oneTransferOfEachGroupIsNotPaced` |
| [A finite loop was endless if its package had the name of a metrics framework](package-named-prometheus-makes-loop-endless.md) | fixed | `LongLoopTest.loopThatAdvancesOutsideTheComparedStateIsInconclusive` |
| [`Package.getImplementationVersion` was null](package-version-is-null.md) | fixed | `HostIndependenceTest.packageHasVersionOfItsJar` |
| [A long campaign left the list page when it stopped](page-omits-just-stopped-campaign.md) | fixed | `LedgerTest.listsCampaignThatStoppedLastFirst` |
| [A page's reload interrupted the browser test](page-reload-interrupts-browser-test.md) | fixed | `report/src/test/browser/fleet.test.js` |
| [Some parallel operations ran the library on real threads](parallel-streams-run-on-real-threads.md) | fixed | `RealJvmComparisonTest.returnsResultOfRealJvm`, `RealJvmComparisonTest.returnsResultOfRealThreads` |
| [One partial line made `fleet audit` refuse a log for ever](partial-log-line-blocks-audit.md) | fixed | `AcknowledgementTest.readsRecordsAroundOneThatIsCutAnywhere` |
| [`check` gave up although one worker had recovered](partial-recovery-ends-check.md) | fixed | `WorkerTimeoutTest.expiresOnlyOnceEachRetryingWorkerHasFailedAgain`, `WorkerFailureTest.reportsOldestFaultOfWorkersThatHoldTasks` |
| [A campaign passed with too few enlarged runs](pass-below-enlarged-percent.md) | fixed | `RequiredRunsTest.scaledShareIsMetWithoutASuitableSmallRun`, `NightIT.smallRunsAreRepeatedAtFullSize` |
| [A pause turned healthy runs into errors](pause-becomes-run-error.md) | fixed | `SampledClockTest.countsSampledTimeButNotAPauseAfterTheLimit` |
| [A paused follower made the ledger's leader run out of heap](paused-follower-exhausts-leader-heap.md) | fixed | `SurplusPushesTest` |
| [A paused store primary took the lock again, and erased commits](paused-primary-erases-commits.md) | fixed | None; the code is [deleted](../replicated-ledger.md) |
| [A coordinator that paused in its commit probe blocked all others](paused-probe-blocks-all-coordinators.md) | fixed | `PostgresLedgerCheck.connectsWhileCoordinatorIsPausedInItsProbe` |
| [A paused promotion forked a timeline, whose log then erased commits](paused-promotion-forks-timeline.md) | fixed | None; the code is [deleted](../replicated-ledger.md) |
| [Clients that paused inside the request line blocked the others](paused-request-lines-block-clients.md) | fixed | `MemoryLimitIT.servesLargePutBesideClientsThatPauseInRequestLine` |
| [A node connects to itself on a stopped peer's port](peer-self-connection-blocks-restart.md) | fixed | `PeerConnectionsTest` (the proof of the role `SENDER`) |
| [A coordinator refuses a key as `openssl pkcs12` writes it](pem-key-with-attributes-is-refused.md) | fixed | `TlsTest.readsKeyAmongOtherPemTextAndNamesWrongLabel` |
| [17 pipelined requests get no response](pipelined-requests-get-no-response.md) | fixed | `HttpConnectionTest.suspendsReadingAndAnswersAllPipelinedRequests` |
| [Further planted bugs pass the default campaign](planted-bugs-survive.md) | fixed | `DeclaredPromisesIT.reportsOnlyTheMutant`; `GeneratedFaultsTest`, for the long stall |
| [`newPlatformMXBeanProxy` threw for the memory, HotSpot and logging beans](platform-bean-proxy-fails.md) | fixed | `BeanServerTest.createsProxyOfPlatformBean` |
| [The platform `MBeanServer` found no bean](platform-bean-server-is-empty.md) | fixed | `RealJvmComparisonTest.returnsResultOfRealPlatform` |
| [Platform beans returned values of the host](platform-beans-leak-host.md) | fixed | `RealJvmComparisonTest.returnsResultOfRealPlatform` |
| [Tests with real processes collide on ports](port-probe-fails-concurrent-bind.md) | fixed | `FreePortsTest.neverProbesPortThatAnotherLauncherReserved` |
| [A Base64 password, encoded as the manual says, breaks the coordinator or the backup](postgres-password-instructions-are-incomplete.md) | fixed | `PostgresLedgerCheck.connectsAndDumpsWithPasswordThatIsEncodedAsDocumented` |
| [After a power loss during a log truncation on ext4, a Raft node can never restart](power-loss-in-log-truncation-stops-raft-node.md) | fixed | `LogTruncationTest` |
| [Whole copies of stopped store members were discarded as damaged](preallocated-segment-discards-intact-copies.md) | fixed | None; the code is [deleted](../replicated-ledger.md) |
| [A preempted pool worker was reported as a deadlock](preempted-pool-worker-called-deadlock.md) | fixed | `SchedulingTest.workerPreemptedInItsQueueIsNoDeadlock` |
| [A preempted busy wait made a failure inconclusive](preempted-wait-makes-failure-inconclusive.md) | fixed | `SlowLoopCheckTest.failureBesideAPreemptedWaitIsAViolation` |
| [Preemption reopened a finished task, which stopped the fleet](preemption-reopens-finished-task.md) | fixed | `LeaseAllocatorTest.preemptsNoTaskThatSameCycleFinishes` |
| [The commands of `previous/report.html` failed](previous-report-does-not-replay.md) | fixed | `CheckedInputsIT.thePageOfAnEditedInstallationReplaysElsewhereAndFromPrevious` |
| [The primary's whole log counts towards the size of a clone](primary-log-counts-as-clone-size.md) | fixed | None; the code is [deleted](../replicated-ledger.md) |
| [`replay --print-scenario` exited with 0 after a write error](print-scenario-ignores-write-error.md) | fixed | `FailureStatusIT.printScenarioFailsOnAWriteError` |
| [A seed passed, but its printed scenario was inconclusive](printed-scenario-requires-optional-fault.md) | fixed | `SimulationTest.printedScenarioKeepsAnAddressedFaultOptional` |
| [A probe recovered at time 0](probe-clock-is-rewound.md) | fixed | `ProbeEnvironmentTest.probeSeesNoClockThatIsEarlierThanItsDisk`, `SecondCrashSelectionTest.recoveryAloneReplacesRunsOnlyIfItAgreesWithTheCluster` |
| [The cluster did not repeat the second crash of a probe](probe-has-other-random-stream.md) | fixed | `ProbeEnvironmentTest.clusterRepeatsASecondCrashInARecoveryWithRandomCalls` |
| [A probe passed a workload state that was wrong or behind its flush](probe-ignores-workload-state.md) | fixed | `DurableWorkloadIT.probeJudgesWorkloadState` |
| [A probe's crash in the `fill` step of an enlarged run is repeated without that step](probe-in-fill-is-not-repeated.md) | fixed | `ScenarioFactoryTest.branchOfAScaledRunKeepsEveryStepBeforeIt` |
| [A probe on ZooKeeper is judged by history that was saved after its crash point](probe-is-judged-by-later-history.md) | fixed | `ServerReadBackTest.tellsWhetherOnlyLaterHistoryMakesARecoveryWrong`, `ViolationReviewTest.refutedProbeIsDeferredOnlyIfItNeedsLaterHistory` |
| [Checks isolated nodes while a disk stall lasted](progress-check-runs-during-disk-stall.md) | fixed | `ClusterRunTest.checkThatIsolatesNodesWaitsForTheEndOfAStall` |
| [An append request that was queued across a step down raised a false alarm](queued-append-after-step-down-false-alarm.md) | fixed | `SingleGapTest.infersNoLeadershipFromARequestQueuedBeforeAStepDown` |
| [Different snapshots that queued up during a fault are reported as a stall under load](queued-snapshots-count-as-installs.md) | fixed | `ProgressUnderLoadIT.differentSnapshotsQueuedDuringAFaultCountAsOneInstall` |
| [The default campaign lacked the schedules of three upstream bugs](races-lack-three-schedules.md) | fixed | `FocusedRunTest.racesQueueSeparateWritesOnAStalledNode`, `FocusedRunTest.racesReconnectADeposedLeaderBeforeItsFollowers`, `FocusedRunTest.racesFailASecondNodeDuringAnElection` |
| [Long campaigns seldom let a node install one joint configuration over another](races-miss-only-one-voter-change.md) | fixed | `FocusedRunTest.racesCutOffANodeInAVoterChangeThatTheOthersRepeat` |
| [`RandomAccessFile.writeLong` was one atomic call](random-access-file-writes-merged.md) | fixed | `WriteCallsTest.makesExpectedWrites` |
| [A short campaign passed without a run of a profile of low weight](rare-profile-never-runs.md) | fixed | `RequiredRunsTest.generatedProfileWithASmallWeightIsRun`, `RequiredRunsTest.generatedProfileThatExceedsTheRunCountPreventsAPass` |
| [The Ratis adapter never sent a command above 32 KiB](ratis-commands-stop-at-32-kib.md) | fixed | `RatisIT.replicatesAndRecoversTheLargestCommand` |
| [The Ratis example threw at a second `pause`](ratis-example-pauses-twice.md) | fixed | `RatisStateMachineTest.toleratesSecondPause`, in `examples/ratis-adapter` |
| [A failed first read gave another trace on another JDK](read-fault-depends-on-jdk.md) | fixed | `ReplayOutputIT.traceOmitsLengthOfFailedRead` |
| [A recovery is reused although it read another size of a file that it deleted](read-set-omits-attributes-of-deleted-file.md) | fixed | `ReadSetTest.includesASizeThatIsReadAfterTheDeletionOfItsFile` |
| [An echo of an earlier disk made a confirmed node lost](readded-voters-stop-group.md) | fixed | `LostVoterTest.echoOfEarlierDiskDoesNotMakeConfirmedNodeLost` |
| [A real fix was inconclusive on another JDK](real-fix-is-inconclusive-on-another-jdk.md) | fixed | `JdkProbeScannerTest`, `CrashpointTest.findingOfAnotherJdkPassesOnALibraryWithoutProbes`, `MissingEvidenceIT.aPassOnAnotherJdkIsNoFix` |
| [The checker's process id reached the library](real-process-id-leaks.md) | fixed | `HostIndependenceTest.processPropertiesAreConstants`, `HostIndependenceTest.reportsEscape` |
| [With 32 groups, chunks of 16 MiB exhaust the heap without a warning](real-size-snapshots-of-32-groups-exhaust-heap.md) | fixed | `GroupHeapTest` |
| [A rebuilt jar was saved in place of the checked one](rebuilt-jar-saved-as-build.md) | fixed | `CheckedInputsIT.aJarThatIsRebuiltDuringTheCampaignIsNeitherCheckedNorSaved` |
| [Without `step`, a recovery could treat an uncommitted entry as committed](recovered-commit-passes-without-steps.md) | fixed | `LeadershipEndTest.rejectsARecoveredCommitThatNoLeaderMade` |
| [`check` gave up while a recovered worker executed its campaign](recovered-worker-still-counts-as-faulty.md) | fixed | `FleetTest.followsRetryThatOutlastsContactTimeout`, `CampaignViewTest.stallsAfterFaultsUnlessWorkerExecutesTask` |
| [A sweep passes a second crash whose recovery differs only in a switch](recovery-path-omits-switches.md) | fixed | `RecoveryPathTest` |
| [A recovery's path omits the branches of workloads](recovery-path-omits-workloads.md) | fixed | `RecoveryPathTest` |
| [A power loss during recovery tore both slots of the acknowledged index](recovery-tears-both-index-slots.md) | fixed | `LastBatchRecoveryTest.repeatsInterruptedIndexWriteInTheSameSlot` |
| [A recursion that fits its thread's stack size was a hang](recursion-within-stack-size-is-hang.md) | fixed | `RealJvmComparisonTest.returnsResultOfRareCall`, with `blockOnLargeStack` |
| [The reference instance got an object of the nodes' class loader](reference-instance-gets-provider-of-nodes.md) | fixed | `WorkloadIT.reportsEscapeForObjectOfOtherClassLoader` |
| [Node A and a workload's reference instance erased each other's beans](reference-instance-replaces-bean-server.md) | fixed | `BeanServerTest.separatesIncarnationsWithEqualNodeId` |
| [A refusal that quotes the written value gives one bug many signatures](refusal-signature-depends-on-the-seed.md) | fixed | `ClientLevelTest.laterReadsTellBugsWithOneSubCaseApart` |
| [A refused apply passed if node A had skipped its index](refused-apply-depends-on-node-names.md) | fixed | `ClientReplyTest.findsARefusedApplyThatOneNodeSkipped` |
| [A refused connect selected only `OP_CONNECT`](refused-connect-is-not-readable.md) | fixed | `RealSocketComparisonTest.programHasResultsOfRealLoopback` |
| [An export that refuses its directories may destroy the previous backup](refused-export-may-destroy-backup.md) | fixed | `BackupRestoreIT.reportsOnlyTheMutant`, with `check-examples/refused-export-deletes-previous-backup` |
| [Refused input left the earlier `pass` in place](refused-input-keeps-old-pass.md) | fixed | `OutputReuseIT.refusedInputArchivesTheReport` |
| [A leader that refuses every large command passes](refused-large-command-passes.md) | fixed | `MissedBugsIT.reportsLeaderThatRefusesEveryLargeCommand` |
| [A sweep passed if an excused failure preceded the replacement of the disk](refused-start-before-replaced-disk-passes.md) | fixed | `ReplacedDiskSweepIT.exemptStartFailureDoesNotJudgeTheDisk` |
| [A refused voter change removed a learner](refused-voter-change-removes-learner.md) | fixed | `InterruptedVoterChangeIT` |
| [A rejected configuration makes the probes of its run violate](rejected-configuration-condemns-probes.md) | fixed | `ReadBackBelowLogTest.rejectedConfigurationDoesNotCondemnTheSavedCommandAtItsIndex` |
| [The message of a `RejectedExecutionException` differed between equal runs](rejected-task-message-breaks-replay.md) | fixed | `JdkLeakTest.textOfALambdaHasNoAddressOrIdentityHashCode` |
| [The manual said that releases 0.5.0 and 0.6.0 refuse each other](release-0-5-talks-to-this-release.md) | fixed | `PeerReceiverTest.refusesHelloOfPreviousRelease`, `MixedCopyExportTest.startConvertsDirectoryOfPreviousReleaseToVersionThree` |
| [A release cannot build a mutant of `raft-server`](release-cannot-build-server-mutant.md) | fixed | `.ci/release` |
| [The release's systemd units do not start, and its adapters have no sources](release-lacks-what-the-manual-cites.md) | fixed | `.ci/release` |
| [A running coordinator accepted `synchronous_commit = off` after a reload](reloaded-settings-skip-durability-check.md) | fixed | `PostgresLedgerCheck.refusesSettingThatReloadTurnsOff`, `failsCommitWhoseWaitForStandbyIsEndedByReload` |
| [A node that cannot campaign named its last leader for ever](removed-node-names-former-leader.md) | fixed | `ElectionAvailabilityTest.removedNodeForgetsItsLeader` |
| [In a full restore, a replaced voter's backup beat the newest one](removed-voter-outvotes-newest-backup.md) | fixed | None; the code is [deleted](../restore.md) |
| [A power loss during recovery tore both the log and an index slot](repair-tears-beside-unsynced-slot.md) | fixed | `InterruptedRepairIT.restartsAfterTornRepairBesideUnsyncedSlot` |
| [A repeated deletion hides the failed recovery of a half-deleted replica](repeated-deletion-hides-failed-recovery.md) | fixed | `SeveralGroupsIT.requestToARestartedHostFollowsItsRecovery` |
| [A repeated submission silently ignores its options](repeated-submission-ignores-options.md) | fixed | `RepeatedSubmissionIT`, `LedgerTest.appliesOrRefusesEachOptionOfRepeatedSubmission` |
| [A worker's death near the time limit made a healthy run an error](repeated-task-exceeds-drain-timeout.md) | fixed | `LedgerTest.accountsForEveryStartedTaskAtTimeLimit`, `WorkerFailureTest.repeatsAfterTimeLimitOnlyRunsThatLostWorkerMayHaveMade`, `RunningTaskTest` |
| [A repeated backup tool draws the same UUID, and a correct library is blamed](repeated-tool-draws-the-same-uuid.md) | fixed | `RestoredClusterIT.repeatedToolDrawsAnotherUuid` |
| [A repeated upload was acknowledged with one copy of its file](repeated-upload-has-one-copy.md) | fixed | `ReplicatedDatabaseTest.repeatedUploadReachesMajorityAgain`, `repeatedTransactionPushesItsFileAgain`, `fileReachesMajorityIfDiskIsReplacedBeforeItsTransaction`, `startedMemberWaitsForCommandWhoseFileWasPushedBeforeItsStart` |
| [A stall beside a busy wait that recurs is inconclusive](repeated-waits-exhaust-the-loop-budget.md) | fixed | `LongLoopTest.failureThatASlowedLoopCannotExplainIsAViolation`, `LongLoopTest.loopThatEndsPasses` |
| [The repetition of a preempted straggler was stopped early](repetition-inherits-preemption.md) | fixed | `StalledTasksTest.doesNotStopRepetitionOfPreemptedStraggler` |
| [A repetition that outlasted the deadline counted as a difference](repetition-outlasts-the-deadline.md) | fixed | `VerdictDeadlineIT.aRepetitionThatOutlastsTheDeadlineIsNoDifference` |
| [A sweep judges the replaced disk of a host by an empty state](replaced-disk-of-a-host-is-judged-as-empty.md) | fixed | `ReplacedDiskCheckTest` |
| [A worker could execute tasks with the jars of another build](replaced-executor-loads-other-build.md) | fixed | `FleetTest.executesNoTaskWithJarsOfAnotherBuild` |
| [In a full restore, a former only voter that was removed leads alone](replaced-only-voter-ignores-newest-backup.md) | fixed | `BackupTest.exportTakesTheNewestLogAndChangesNothing` |
| [A node that lost its storage and its trace repeated incarnation numbers](replaced-trace-disk-repeats-incarnation.md) | fixed | `TraceFileTest.ordersTheFilesOfSuccessiveLostDisks`, `ClockIncarnationTest` |
| [A finding passed on its own build in every command but a plain `replay`](replay-file-with-config-passes.md) | fixed | `ReplayIT.findingThatDoesNotRecurOnItsOwnBuildIsNoPass`, `CrashpointTest` |
| [A restart held the result of every replayed command](replay-holds-every-result-in-memory.md) | fixed | `ReplayMemoryTest` |
| [`replay --json` named another finding](replay-json-names-another-finding.md) | fixed | `FindingEvidenceIT.theJsonOfARunWithTwoCausesNamesThatOfTheFile` |
| [With `--add-exports`, every finding was lost as "did not replay"](replay-jvm-lacks-add-exports.md) | fixed | `ReplayJvmOptionsIT` |
| [A system property reached the search, but not the child JVM](replay-jvm-lacks-system-properties.md) | fixed | `CheckedInputsIT.aSystemPropertyReachesTheChildJvmAndThePrintedCommands`, `BaselineChainIT.aWorkerWithoutTheSystemPropertiesOfTheCampaignMakesNoRun` |
| [`replay --log` prints no log if the run is an error](replay-of-an-error-prints-no-log.md) | fixed | `WorkloadIT.replayOfEscapePrintsLogAndCallers` |
| [The replay of a repaired finding could take minutes without output](replay-of-repaired-finding-has-no-bound.md) | fixed | `RerunBudgetIT` |
| [`replay` exited with 0 after a method was renamed, although its variants violated](replay-passes-after-method-rename.md) | fixed | `RenamedCodeIT` |
| [A replica is deleted while an initial voter has yet to start](replica-is-deleted-before-an-initial-voter-starts.md) | fixed | `SeveralGroupsIT.replicaIsNotDeletedWhileAnInitialVoterHasYetToStart` |
| [A replica's `state/ledger.db` is imported as a ledger that never serves](replica-working-copy-is-imported.md) | fixed | `LedgerBackupsTest.refusesWorkingCopyOfReplicaAsLedger` |
| [Reports named causes that their trials did not show](reports-name-wrong-cause.md) | fixed | `AttributorTest.failedSyncIsTheOneWhoseDataIsNeededEvenAfterARename`, `AttributorTest.lostVoteIsNotBlamedOnAnEffectThatOnlyMakesTheRecoveryThrow`, `AttributorTest.completedShortWriteDoesNotHideAnEarlierError`, `AttributorTest.errorOnAnotherFileLongBeforeAWindowIsOnlyASuspect`, `TrafficLogTest` |
| [A power loss after `check` left empty reports](reports-not-synced.md) | fixed | `OutputDirectoryTest.aKillOrPowerLossAtAnyCallKeepsTheLastReportAndEveryForeignFile` |
| [A request that raced with `stopNode` threw an exception](request-races-with-shutdown.md) | fixed | `RequestOutcomeTest.requestThatRacesWithShutdownIsUnavailable` |
| [A thread that rereads a file until a deadline stops virtual time](rereading-loop-stops-virtual-time.md) | fixed | `LongLoopTest.loopThatEndsPasses` |
| [Reruns and a fleet's comparisons ignored `--time-limit`](reruns-outlast-the-time-limit.md) | fixed | `VerdictDeadlineIT.aRerunThatOutlastsTheDeadlineIsNoPass` |
| [A Ratis leader that keeps resending its snapshot exhausts a worker's heap](resent-snapshots-exhaust-the-heap.md) | fixed | `RetainedChunksIT.endlessTransferIsReportedAsAStall`, `TransferPacerTest.repeatedTransferIsPacedUntilProgress` |
| [A plain start right after a full restore discarded the newest backup](restart-after-restore-discards-newest-backup.md) | fixed | None; the code is [deleted](../restore.md) |
| [A restart of the primary right after a rewind stopped the store](restart-after-rewind-blocks-election.md) | fixed | None; the code is [deleted](../replicated-ledger.md) |
| [A store member did not restart to clone](restart-to-clone-hangs.md) | fixed | None; the code is [deleted](../replicated-ledger.md) |
| [A plain start of a learner during a full restore discards its newer backup](restarted-learner-backup-is-discarded.md) | fixed | `BackupTest.exportTakesTheNewestLogAndChangesNothing` |
| [A plain start before a restored cluster's first commit discarded the newest backup](restarted-newest-backup-is-discarded.md) | fixed | None; the code is [deleted](../restore.md) |
| [A restore dropped a finding history without a warning](restore-drops-history-silently.md) | fixed | `LostFilesTest.restoreNamesSeriesWhoseHistoryLacksFile` |
| [`fleet init --from` fails on one file that cannot be opened, although other directories have it](restore-fails-on-one-unopenable-file.md) | fixed | `LedgerBackupsTest.restoreTakesUnopenableFileFromAnotherSource` |
| [A majority that is restored from backups of two histories never serves](restore-from-two-branches-never-serves.md) | fixed | `BackupTest.earlierClusterHasNoEffectOnTheRestoredOne` |
| [A restore onto new hosts keeps a certificate that does not name them](restore-keeps-certificate-without-new-hosts.md) | fixed | `FleetInitIT` |
| [A restore that loses an upload leaves a report that can never be downloaded](restore-loses-upload-unnoticed.md) | fixed | `FleetTest.stopsCampaignWhoseLedgerHasLostUploadOfRunningTask` |
| [No coordinator started after the restore of a dump of 0.2.0](restore-of-earlier-dump-blocks-coordinator.md) | fixed | `PostgresLedgerCheck` |
| [A missing sync in a restore was said to need no power loss](restore-power-loss-reported-as-process-kill.md) | fixed | `StatedCauseIT.aMissingSyncInARestoreNeedsAPowerLoss` |
| [After the manual's deployment, a restore silently replaces the tokens and the certificate](restore-replaces-tokens-after-documented-move.md) | fixed | `ManualProceduresIT.deploysBacksUpAndRestoresReplicatedFleet` |
| [A restore revives a revoked token](restore-revives-revoked-token.md) | fixed | `RestoredTokensTest`, `RestoredSqliteTokensTest`, `PostgresLedgerCheck.restoreOfDumpRevivesNoToken` |
| [A torn copy that `cp` restored over the old files was started](restore-with-cp-starts-torn-copy.md) | fixed | None; the code is [deleted](../replicated-ledger.md) |
| [A restore from a directory that lacks a file succeeds, and its cluster never becomes ready](restore-without-file-is-never-ready.md) | fixed | `LostFilesTest` |
| [`validate` blamed the server for a restored backup of 0.3.0](restored-backup-at-upgrade-false-alarm.md) | fixed | `TraceRecorderTest.infersDiskOriginFromPositionOfVersion1` |
| [A restored cluster had a majority of its disks rolled back, and the good library was blamed](restored-cluster-loses-majority-of-disks.md) | fixed | `BackupRestoreIT.stepThatCannotRunIsInconclusive` |
| [`check` exited with 2 when a restore removed its campaign](restored-ledger-without-campaign-exits-2.md) | fixed | `FleetTest.losingFollowedCampaignIsNoUsageError` |
| [Below claim level LOG, a restored cluster may drop its restored log](restored-log-may-be-dropped-below-log-level.md) | fixed | `RestoredClusterIT.reportsDiscardedRestoredLogBelowLogLevel` |
| [An intact voter acknowledges entries of a restored majority without storing them](restored-majority-loses-later-writes.md) | fixed | None; the code is [deleted](../restore.md) |
| [`RESTORED` was forgotten if recovery did not finish](restored-mode-lost-in-recovery.md) | fixed | `LostVoterTest.lostStatusSurvivesFailedRecovery` |
| [In a full restore, a former only voter led alone although the newest backup ran](restored-only-voter-ignores-newest-backup.md) | fixed | None; the code is [deleted](../restore.md) |
| [A run with large values and a restore exhausts the heap](restores-multiply-the-heap-of-a-run.md) | fixed | `CommandSizesTest.groupsAndRestoredClustersShareOneBudget`, `EndedIncarnationTest.incarnationsShareEqualLargeValues` |
| [A correct service with several stores got a wrong result after a restart](result-of-store-that-was-ahead-blamed.md) | fixed | `WorkloadDriverTest.resultIsIgnoredIfAStoreAlreadyIncludedTheCommand` |
| [Retention deleted a failed campaign that 0.3.0 had reported](retention-deletes-failed-campaign-of-earlier-release.md) | fixed | `ReleaseLedgerTest.keepsReportedCampaignWithoutOutcome` |
| [Retention never deletes a campaign that an upgrade has cancelled](retention-keeps-campaigns-that-migration-cancelled.md) | fixed | `ReleaseLedgerTest.startsRetentionOfCampaignThatMigrationCancels` |
| [A stored finding whose timing changed replays as a pass](retimed-finding-replays-as-pass.md) | fixed | `ReplayIT.recordedRunOfAnotherReleaseIsNoPass`, `BaselineIT.findingOfAnEarlierReleaseIsFixedOnlyOnceItsFileIsConfirmed`, `.ci/previous-release`, `ReplayIT.findingThatDoesNotRecurOnItsOwnBuildIsNoPass` |
| [The network's throttles caused the stall that was reported](retry-throttle-causes-stall.md) | fixed | `LivenessCheckTest.delayOfAThrottleIsNoStall` |
| [A partitioned worker's violations were discarded, and the campaign passed](returning-worker-violations-ignored.md) | fixed | `FleetTest.startsNoTaskWithoutLedger`, `WorkerFailureTest.prefersRepetitionToLateResultWithFewerRuns` |
| [Reusing an array changed committed entries](reused-command-array-diverges-replicas.md) | fixed | `RequestOutcomeTest.callerMayReuseCommandArray` |
| [A reused recovery hid a failure that depends on a modification time or an inode number](reused-recovery-ignores-attributes.md) | fixed | `AttributeReadTest.recoveryIsNotReusedIfAnAttributeThatItReadDiffers` |
| [A power loss of the primary during a rewind stopped the store](rewind-hangs-after-source-power-loss.md) | fixed | None; the code is [deleted](../replicated-ledger.md) |
| [A rewind still made a suspect store copy trusted](rewind-still-trusts-suspect-copy.md) | fixed | None; the code is [deleted](../replicated-ledger.md) |
| [The rewind test sometimes judged a connection from before the rewind](rewind-test-reads-earlier-connection.md) | fixed | None; the code is [deleted](../replicated-ledger.md) |
| [A rewind made a suspect store copy trusted](rewind-trusts-suspect-copy.md) | fixed | None; the code is [deleted](../replicated-ledger.md) |
| [A script replayed as a pass if its violation had another message](reworded-message-replays-as-pass.md) | fixed | `ScriptReplayIT.scriptIsInconclusiveIfOtherSeedsShowAnotherMessage` |
| [A rewound store member never rejoined, and blocked every later election](rewound-member-never-rejoins.md) | fixed | None; the code is [deleted](../replicated-ledger.md) |
| [A file that grew by a rewrite in place never kept its new bytes with its old size](rewrite-in-place-never-keeps-old-size.md) | fixed | `DiskModelTest.rewriteMayKeepTheOldSize`, `DiskModelTest.keptOperationDoesNotRestoreLostGrowth`, `RecordedStatesTest.linuxModelLeavesTheRecordedState` |
| [The RocksDB emulation refused a range deletion through `getBaseDB`](rocksdb-base-database-refuses-range-deletion.md) | fixed | `DifferentialTest.edgeCasesGiveTheSameResults` with `useBaseDatabase` and `encodeStrings` |
| [A close of the emulated RocksDB completes a flush that nobody waited for](rocksdb-close-completes-flush.md) | fixed | `DatabaseFaultTest.aCloseWithoutFlushCancelsAFlushThatNobodyWaitsFor` |
| [The RocksDB emulation did not notice that an iterator's bound was closed](rocksdb-closed-iterator-bound-is-not-noticed.md) | fixed | `RefusalTest.reportsAnAccessToFreedMemory` with `closed bound` |
| [The RocksDB emulation created a database and its column families atomically](rocksdb-creation-has-no-crash-window.md) | fixed | `DatabaseFaultTest.aKillDuringTheFirstOpenCanLeaveOnlyTheDefaultFamily` |
| [The emulated RocksDB opens damaged files that the real one refuses](rocksdb-damage-is-silent.md) | fixed | `DatabaseFaultTest.damageBeforeTheLastManifestRecordFailsTheOpen`, `aTableFileThatIsAheadOfADamagedWalFailsTheOpen` |
| [The corrected RocksDB example lost its database in a power loss](rocksdb-example-loses-its-directory.md) | fixed | `RocksDbWorkloadIT.fixedWorkloadPasses` |
| [A flush that nobody waits for saved later writes, and ended when a property was read](rocksdb-flush-has-no-states.md) | fixed | `DifferentialTest.edgeCasesGiveTheSameResults` with `flushDuringPause`, `DatabaseFaultTest.aFlushIsNotDurableOnceItIsNoLongerPending` |
| [A scan of a hashed memtable finds keys that RocksDB misses](rocksdb-hashed-memtable-is-ordered.md) | fixed | `RefusalTest.namesTheUnsupportedFeature`, `scansAHashedMemtableIfTheOrderIsDefined` |
| [The RocksDB emulation restored an incomplete backup](rocksdb-incomplete-backup-is-restored.md) | fixed | `DifferentialTest.edgeCasesGiveTheSameResults` with `skipIncompleteBackups` |
| [`keyMayExist` and `estimate-num-keys` were exact in the RocksDB emulation](rocksdb-key-may-exist-is-exact.md) | fixed | `DifferentialTest.keyMayExistIsInexactForUncachedKeys`, and `edgeCasesGiveTheSameResults` with `readEstimates` |
| [The RocksDB emulation passed some misuses that harm the real engine](rocksdb-misuses-pass.md) | fixed | `DifferentialTest.selectedCallsGiveTheWorstResultOfTheRealEngine`, `RefusalTest` |
| [`pauseBackgroundWork` paused nothing in the RocksDB emulation](rocksdb-pause-pauses-nothing.md) | fixed | `RefusalTest.namesTheUnsupportedFeature` with `paused checkpoint` |
| [Prefix scans of the RocksDB emulation differed from the real engine](rocksdb-prefix-scans-differ.md) | fixed | `DifferentialTest.edgeCasesGiveTheSameResults` with `scanPrefixes` |
| [A checkpoint of a read-only RocksDB database failed in the emulation](rocksdb-read-only-checkpoint-is-refused.md) | fixed | `DifferentialTest.edgeCasesGiveTheSameResults` with `copyReadOnlyDatabase`, `RefusalTest.namesTheUnsupportedFeature` |
| [The RocksDB emulation accepted options and calls that the real engine refuses](rocksdb-refused-calls-succeed.md) | fixed | `DifferentialTest.edgeCasesGiveTheSameResults` with `combineOptions` and `makeRefusedCalls`, `RefusalTest.namesTheUnsupportedFeature` |
| [A range deletion with a row cache was an error with every release of RocksDB](rocksdb-row-cache-refuses-range-deletion.md) | fixed | `DifferentialTest.rangeDeletionsWithARowCacheAreEmulatedIfTheReleaseAcceptsThem`, and `RefusalTest` |
| [An emulated seek beyond an iterator's bound found nothing](rocksdb-seek-beyond-bound-finds-nothing.md) | fixed | `DifferentialTest`, with `seekOutsideBounds`, `deleteUnboundedFiles` and `parseBloomRatios` |
| [A rollback after a lost disk is blamed for the promises of that disk](rollback-after-loss-keeps-lost-promises.md) | fixed | `ClockIncarnationTest.acceptsAVoteAfterTheEmptyDiskIsRolledBack` |
| [A rollback right after a restore is a violation on the good library](rollback-right-after-restore-blames-good-library.md) | fixed | `RestoredClusterIT.acceptsCopyOfRestoredDiskBeforeAnyRecovery` |
| [A trace that began inside an incarnation was checked against no voters](rotated-trace-skips-quorum-rules.md) | fixed | `TraceStartTest.checksQuorumsByTheVotersOfASavedSnapshot` |
| [`--run-timeout` bounded a whole canary search](run-timeout-bounds-whole-task.md) | fixed | `FleetTaskRunnerIT.aTaskThatIsNoSearchStartsAStepForEachRun` |
| [A recovery with applied voters and a volatile commit index was rejected](safe-recoveries-rejected.md) | fixed | `ConfigurationOnApplyTest.acceptsRecoveredVotersAheadOfTheCommitIndex`, the case `term-behind-log` of `RuleTest` |
| [A stored identity hash code passes in a run with an upgrade](salted-recovery-is-skipped-in-upgrades.md) | fixed | `SaltedRecoveryIT.reportsStoredValueInRunThatStartsOnEarlierBuild` |
| [The salted recovery turned a work limit into an inconclusive run](salted-recovery-swallows-work-limit.md) | fixed | `SaltedRecoveryIT.workLimitInTheRecoveryAbandonsTheRun` |
| [A script of an earlier release replays as a pass, although its bug remains](script-replays-as-pass-after-upgrade.md) | fixed | `ScriptReplayIT`, `.ci/previous-release` |
| [A script with a low bandwidth blamed the bundled library](scripted-bandwidth-false-alarm.md) | fixed | `SlowTransmissionTest` |
| [A scripted `settle_under_load` ran without the load settings](scripted-load-check-lacks-load-settings.md) | fixed | `GivenSettingsTest.scriptedLoadCheckDefaultsToTheLoadSettings` |
| [A campaign passed without running a script](scripted-profile-never-runs.md) | fixed | `RequiredRunsTest.scriptWithASmallWeightIsRun`, `RequiredRunsTest.scenarioThatExceedsTheRunCountPreventsAPass` |
| [A sweep skipped second crashes after new promises](second-crash-ignores-new-promises.md) | fixed | `SecondCrashSelectionTest.unchangedDiskGetsARunForEachNewPromiseThatItBreaks`, `SweepCompletenessTest.recoveryThatLeavesUnsyncedStateGetsACrashAfterItsNextPromise` |
| [A probe's second crash blames a replica for what it did after its recovery](second-crash-judges-recovered-replica.md) | fixed | `SeveralGroupsIT.secondCrashOfAProbeDoesNotJudgeWhatARecoveredReplicaDidSince` |
| [If two executions of a task differ, the second one's findings are dropped](second-execution-findings-are-dropped.md) | fixed | `CampaignTasksIT.reportsFindingsOfSecondExecutionThatDiffers`, `LedgerTest.passesSecondExecutionAndCpuTimeToMerge` |
| [The first JVM moved the baseline that the second one needed](second-jvm-loses-baseline.md) | fixed | `JvmRestartIT.theSecondJvmKeepsADownloadedBaselineInItsOutputDirectory` |
| [A workload that calls `setSerialFilter` no longer loaded](second-loader-cannot-set-serial-filter.md) | fixed | `WorkloadIT.passesWorkloadThatSetsSerialFilter` |
| [A workload that registers an MBean or a URL handler factory does not load](second-loader-repeats-jvm-registration.md) | fixed | `WorkloadIT.passesWorkloadWithJvmWideRegistrations` |
| [A workload that sets a factory for sockets, content handlers or JNDI does not load](second-loader-repeats-rare-factory.md) | fixed | `FactoryRegistrationTest` |
| [A sweep's second pass takes hours on a large library](second-pass-takes-hours.md) | fixed | `SecondPassTest.firstCrashesShareTheRunsOfEqualSecondCrashes`, `SecondCrashSelectionTest.equalRepairsGetOneRunForEachSetOfBranches` |
| [A second server on the same node directory wrote to it before it was refused](second-server-rewrites-markers.md) | fixed | `SharedNodeDirectoryIT` |
| [A paused second coordinator on SQLite stops the fleet](second-sqlite-coordinator-stops-fleet.md) | fixed | `CoordinatorFaultIT.refusesSecondCoordinatorOnSqlite` |
| [With two adapter jars, their names decided which target ran](second-target-in-bundle-is-ignored.md) | fixed | `TargetBundleTest.selectsTheTargetThatVariesTheOtherWhateverTheNamesOfTheirJars` |
| [The seed of a probe that ends its JVM can lack its crashes](seed-lacks-probe-that-ends-jvm.md) | fixed | `SearchLimitsIT.hostHasTheSeedOfEveryProbe`, `ProbeEnvironmentTest.publishedSeedReplaysACrashAtTheEndOfTheRecovery` |
| [The seed of an error lacked its probe's second crash](seed-of-failed-probe-passes.md) | fixed | `ProbeEnvironmentTest.seedOfAnErrorIncludesTheSecondCrashOfItsProbe` |
| [A node that started from a peer's data hid unsafe voter changes](seeded-node-hides-unsafe-voter-change.md) | fixed | `TraceStartTest.checksTheEntriesThatANewNodeCopiedFromAPeer` |
| [`Selector.keys()` returned a copy](selector-key-set-is-a-copy.md) | fixed | `RealSocketComparisonTest.programHasResultsOfRealLoopback` |
| [A campaign without memory ended with "Self-suppression not permitted"](self-suppressed-out-of-memory-is-not-named.md) | fixed | `FailureStatusIT.anOutOfMemoryErrorThatSuppressesItselfIsStillReportedAsOne` |
| [Without `preVote`, a voter that could not receive prevented every election](send-only-voter-blocks-elections.md) | fixed | `ElectionAvailabilityTest.voterThatCannotReceiveRaisesItsTermOnceWithoutPreVote` |
| [Restored voters that were trusted one at a time became lost](separately-trusted-copies-become-lost.md) | fixed | None; the code is [deleted](../restore.md) |
| [One node's deserialization filter applied to other nodes](serial-filter-leaks-between-nodes.md) | fixed | `WorkloadIT.nodeSeesRegistrationsAsItsOwnJvmWould` |
| [A deserialization filter rejected simulated collections](serialization-filter-rejects-simulated-collections.md) | fixed | `RealJvmComparisonTest.returnsResultOfRealJvm` |
| [The server writes a line that `validate` refuses](server-writes-unreadable-line.md) | fixed | `TraceFileTest.leavesGapForEventBeyondLineLimit` |
| [`setLength` failed on an interrupted thread](set-length-fails-on-interrupted-thread.md) | fixed | `RealJvmComparisonTest.returnsResultOfRealPlatform` |
| [Three `settle` steps give every whole server `no-progress`](settle-steps-blame-every-server.md) | fixed | `ClientLevelTest.stepThatNeedsIndexesIsInconclusive` |
| [A run with several groups and snapshots of 2 GiB reaches the event limit](several-groups-reach-the-event-limit.md) | fixed | `IdleTimeoutTest` |
| [Several groups turn off checks and settings without a message](several-groups-turn-checks-off-silently.md) | fixed | `SeveralGroupsIT.reportListsWhatSeveralGroupsExclude`, `SeveralGroupsIT.ratisRefusesGrpcWithSeveralGroupsAndNeverDrawsIt` |
| [The order of a shared map of enum keys could pass](shared-enum-map-order-passes.md) | fixed | `WorkloadIT.reportsApplyThatDependsOnOrderOfSharedMap` |
| [A dependency's static initializer sees only the network interface `lo`](shared-initializer-sees-only-loopback-interface.md) | fixed | `SocketInterceptionTest.interfaceListInASharedInitializerIsAnEscape` |
| [A parallel run made a hang inconclusive](shared-metrics-hide-a-hang.md) | fixed | `StateHasherTest.metricThatAParallelRunChangesIsNoPartOfTheState` |
| [A finding named a repair that does not repair it](shifted-schedule-named-as-repair.md) | fixed | `AttributorTest.preemptionThatOnlyShiftsTheScheduleIsNoRepair` |
| [A gap of any length excused a leader's commit](short-gap-excuses-commit.md) | fixed | `HiddenQuorumTest` |
| [A short isolation of a server with sockets started no catch-up](short-isolation-needs-no-catch-up.md) | fixed | `ConnectionResetsTest.halfOfTheIsolationsBreakTheConnections` |
| [A finding that needs short reads claimed every file system](short-read-finding-claims-any-file-system.md) | fixed | `StatedCauseIT.aRunWithShortReadsDoesNotClaimEveryFileSystem` |
| [The default campaign did not shorten the reads of SOFAJRaft](short-reads-withdrawn-from-sofajraft.md) | fixed | `MissedBugsIT.defaultCampaignShortensReadsOfSofaJraft` |
| [A short `--time-limit`, included files and the canary missed the deadline](short-time-limit-has-no-deadline.md) | fixed | `TaskDeadlineTest`, `VerdictDeadlineIT.anIncludedFileAndACanaryThatOutlastTheDeadlineAreNoPass`, `VerdictDeadlineIT.includedFilesAndTheCanaryStartAtHalfOfTheLimit` |
| [Any later write cancelled the excuse of a short write](short-write-excuse-cleared.md) | fixed | `ExemptionTest.onlyItsRemainderEndsTheExemptionOfAShortWrite` |
| [A cut inside the last batch goes unnoticed if its index slot is damaged too](shortened-log-with-damaged-index-is-accepted.md) | fixed | `DamagedSlotRecoveryTest` |
| [A hidden `._*.log` file, as macOS creates, keeps a node from starting](sidecar-file-is-read-as-segment.md) | fixed | `RecoveryTest.ignoresAndKeepsForeignFilesWithItsSuffixes` |
| [Connections that send nothing use up the file descriptors](silent-connections-bypass-limit.md) | fixed | `NodeListenerTest` |
| [A slow install of a one-chunk snapshot repeats while writes continue](single-chunk-install-repeats-forever.md) | fixed | `BacklogTest.followerCatchesUpIfBacklogFillsDuringFirstChunk` |
| [One dropped event excused a node's next election](single-gap-excuses-next-election.md) | fixed | `UnorderedQuorumTest.boundsHiddenVotesByTheGapLength` |
| [`repeat_cycle` with one repetition checked nothing](single-repetition-skips-leak-check.md) | fixed | `ClusterRunTest.singleRepetitionOfACycleFindsALeak` |
| [An `acknowledged-index` with one slot stopped the node](single-slot-index-is-refused.md) | fixed | `LastBatchRecoveryTest.enforcesAndConvertsIndexOfVersion1` |
| [A repetition that skipped a run dropped the later runs of a lost worker](skipped-run-drops-finished-runs.md) | fixed | `WorkerFailureTest.repeatsRunsOfLostWorkerAfterSkippedStep`, `WorkerFailureTest.repeatsRunsOfAttemptThatFailedAfterSkippedStep` |
| [A run passes although its salted recovery did not run](skipped-salted-recovery-passes.md) | fixed | `SaltedRecoveryIT.recoveryThatCannotBeCheckedIsNoPass` |
| [One slow merge check takes all threads of its priority, and every later check waits for its end](slow-check-blocks-later-checks.md) | fixed | `FleetSharingTest.letsNoSlowCheckBlockLaterCheck` |
| [A leader took a cycle behind slow commits for a hang, and exited](slow-commits-end-the-leader.md) | fixed | `TransactionQueueTest.queuedTransactionAdvancesWhenEarlierOneEnds`, `ForwardedCyclesTest` |
| [A slow run of a correct library ends the campaign with an error](slow-correct-run-outlasts-time-limit.md) | fixed | `SearchTaskRunnerTest.aSlowRunReportsItsProgress`, `RunningTaskTest.progressRestartsReportedTimeButNotRunTimeout` |
| [A full restore discarded the newest backup if its disk was slow](slow-disk-discards-newest-backup.md) | fixed | None; the code is [deleted](../restore.md) |
| [A replicated ledger acknowledges nothing while all disks are slow](slow-disks-prevent-every-commit.md) | fixed | `SlowReplicasTest` |
| [A follower with a slow disk repeatedly stops all writes](slow-follower-disk-stops-writes.md) | fixed | `BacklogTest.followerThatIsSlowerThanTheWritesStopsNone` |
| [A follower with a slow disk installed one snapshot after another](slow-install-repeats-forever.md) | fixed | `BacklogTest.slowInstallIsNotRepeated` |
| [Clients that read no responses blocked every large write](slow-readers-block-large-writes.md) | fixed | `HttpConnectionTest.unreadResponseHoldsNoPermit` |
| [A slow `openState` is reported as a wrong state](slow-reference-open-is-divergence.md) | fixed | `WorkloadIT.passesWorkloadWhoseOpenOutlastsLivenessBound` |
| [`SlowReplicasTest` could fail when its JVM was paused](slow-replicas-test-depends-on-pauses.md) | fixed | `SlowReplicasTest` |
| [A few Ratis runs take over ten minutes, so a large night has errors and a late verdict](slow-runs-delay-a-nights-verdict.md) | fixed | `FillMonitorTest`, `StartedStepsTest.aRunCountsOnlyTheRepetitionsOfACycleThatItHasMade`, `ElectionLimitTest`, `WorkBudgetTest.onlyItsReceiversProgressAndTimePayForAChunk`, `VerdictDeadlineIT` |
| [`fleet backup` fails on a healthy fleet whose snapshots sync slowly](slow-snapshot-fails-fleet-backup.md) | fixed | `StalledLeaderTest.slowSnapshotCausesNoElection` |
| [With slow snapshots, a replaced node never catches up while writes continue](slow-snapshots-prevent-catch-up.md) | fixed | `StalledLeaderTest.emptiedNodeCatchesUpWhileEveryStateMachineStallsRepeatedly`, `resourceThatIsSlowOnAllNodesMovesLeadershipOncePerNode` |
| [A slow store nearly stopped the fleet, and looked healthy](slow-store-collapses-fleet.md) | fixed | `SlowLedgerTest`, `WorkerFailureTest.expiresNoWorkerWhoseHeartbeatWaitsInAnotherCoordinator` |
| [A coordinator aborted its own transfer of a large jar](slow-store-link-aborts-jar-transfer.md) | fixed | `PostgresLedgerCheck.abortsSilentSessionOnlyOnceItBlocksAnother` |
| [A worker with a slow uplink resent one result for ever](slow-upload-never-acknowledged.md) | fixed | `SlowUploadTest.repetitionWaitsForBufferedBody` |
| [A voter with slow syncs made every election fail](slow-voter-disk-livelocks-elections.md) | fixed | `ElectionAvailabilityTest.voteOfSlowDiskElectsLeaderAfterTheTimeout` |
| [A finite chain of handoffs is slowed until the library's own timeout expires](slowed-handoffs-expire-a-timeout.md) | fixed | `LongLoopTest.timeoutThatASlowedLoopCausesIsInconclusive`, `LongLoopTest.failureThatASlowedLoopCannotExplainIsAViolation` |
| [A finite loop is slowed until the library's own timeout expires](slowed-loop-expires-a-timeout.md) | fixed | `LongLoopTest.timeoutThatASlowedLoopCausesIsInconclusive`, `LongLoopTest.failureThatASlowedLoopCannotExplainIsAViolation` |
| [A slowed loop made an unrelated race inconclusive](slowed-loop-makes-a-race-inconclusive.md) | fixed | `SlowLoopCheckTest.raceAfterASlowedLoopIsAViolation` |
| [SOFAJRaft is blamed under load for the adapter's small catch-up margin](small-catch-up-margin-stalls-under-load.md) | fixed | `ProgressUnderLoadIT.sofaJraftRunsUnderLoadHaveTheDefaultCatchUpMargin` |
| [One transfer in small chunks counts as 300 transfers](small-chunks-count-as-repeated-transfers.md) | fixed | `TransferPacerTest.transferInSmallerChunksThanTheSettingIsNoRepetition`, `transferFromMemoryIsNoRepetition` and `endlessTransfersAreAStallAfterTheBaseTimeoutAndTheBacklog` |
| [One transfer in small chunks from memory counts as a livelock](small-chunks-from-memory-count-as-a-livelock.md) | fixed | `TransferPacerTest.longTransferFromMemoryInSmallChunksIsNoLivelock` and `onlyAPayloadThatIsKnownToBeSmallIsOverestimated`, `DecodedStreamTest.smallChunkIsNotChargedByTheSetting` |
| [A task that no worker could execute starved lower priorities](small-heap-task-starves-other-campaigns.md) | fixed | `WorkerFailureTest.servesLowerPriorityDuringBackoffOfCampaignWithRepeatedFault` |
| [Workers with small heaps retried a task without end](small-heaps-retry-forever.md) | fixed | `WorkerFailureTest.skipsStepThatRepeatedlyExhaustsHeapOfEveryWorker` |
| [Five replaced calls differed from the JDK](small-jdk-differences.md) | fixed | `RealJvmComparisonTest.returnsResultOfRealJvm`, `RealJvmComparisonTest.returnsResultOfRealThreads` |
| [Below claim level `log`, a bootstrap from a snapshot was a violation](snapshot-bootstrap-false-alarm-below-log.md) | fixed | `TraceStartTest.checksABootstrapFromASnapshotWithoutALog` |
| [`--snapshot-bytes` changed the number of chunks in silence](snapshot-bytes-changes-chunk-count.md) | fixed | `ReplayIT.findingWithAnotherNumberOfChunksIsNoPass` |
| [A snapshot releases SQLite's lock, so a `sqlite3` shell that only reads destroys the ledger](snapshot-releases-the-ledger-lock.md) | fixed | `DamagedStateTest.fileStaysLockedAfterSnapshot` |
| [Pending snapshot requests had no limit](snapshot-requests-are-unbounded.md) | fixed | `BacklogTest.nodeLimitsPendingSnapshotRequests` |
| [An unusual snapshot source wrote an unreadable snapshot, or hung the node](snapshot-source-breaks-snapshot.md) | fixed | `RequestOutcomeTest.snapshotOfSourceThatLowersTheLimitIsReadable`, `sourceThatNeverAdvancesStopsTheNode` |
| [A scripted crash could precede the save of a snapshot](snapshot-step-ends-before-save.md) | fixed | `ClusterRunTest.scriptedCrashWaitsForASnapshotWhoseSaveIsNotReported` |
| [A saved snapshot was not checked if its node had no capture](snapshot-without-capture.md) | fixed | `SnapshotContentTest.requiresACaptureUnlessTheStateWasInstalled` |
| [Snapshot files that only installs leak pass](snapshots-leaked-by-installs-pass.md) | fixed | `DeclaredPromisesIT.reportsOnlyTheMutant` |
| [Simulated sockets differed from Linux and the JDK after a shutdown or a close](sockets-differ-after-shutdown.md) | fixed | `RealSocketComparisonTest.randomProgramHasResultsOfRealLoopback`, and four programs of `SelectorPrograms` |
| [A target with sockets may claim messages that nobody decodes](sockets-target-claims-messages.md) | fixed | `SocketInterceptionTest.claimOfMessagesIsRefused` |
| [With simulated sockets, closing a stream over a file's channel can block the run](sockets-unguard-file-stream.md) | fixed | `SocketInterceptionTest.streamOfFileChannelAwaitsConcurrentClose` |
| [A correct spin lock was reported as a hang](spin-lock-reported-as-hang.md) | fixed | `ExecutorTasksTest.spinningTaskLetsPreemptedOwnerResume` |
| [A cut emoji in a log line removed a finding](split-surrogate-in-log-drops-finding.md) | fixed | `FleetTaskRunnerIT.anOutputWithAnUnpairedSurrogateIsEncoded` |
| [One failed statement stopped a SQLite ledger for good](sqlite-failure-skips-rollback.md) | fixed | `LedgerFileTest.rollsBackAfterFailedQuery` |
| [`fleet init --from ledger.db` rewrites a source that has a write-ahead log](sqlite-import-changes-its-source.md) | fixed | `LedgerImportTest.importsCommitsAndChangesNoFileOfSource` |
| [`ledger.db` lacked finished campaigns after an orderly stop](sqlite-ledger-file-incomplete-after-stop.md) | fixed | `LedgerFileTest.keepsEveryCommitInOneFile`, `PostgresLedgerCheck.restoresDump` |
| [A stack overflow skips the innermost `finally` blocks, and can leave a monitor held](stack-overflow-skips-handlers.md) | fixed | `RealJvmComparisonTest.stackOverflowRunsEveryHandlerAndReleasesEveryLock`, `stackOverflowRunsEveryCatchBlock` |
| [Findings of a target with sockets did not replay](stack-traces-differ-between-search-and-replay.md) | fixed | `SocketInterceptionTest.encodedExceptionHasNoFrameOfTheJdkOrTheScheduler` |
| [A killed JVM's attach socket failed the check for real writes](stale-attach-socket-fails-write-check.md) | fixed | `.ci/real-writes` |
| [An old jar in `dependencies/` replaced the new one](stale-dependency-hides-new-one.md) | fixed | `TargetBundleTest.rejectsTwoVersionsOfADependencyUnlessTheBuildIsSaved` |
| [A lost voter's refusal counted as support](stale-echo-loses-committed-write.md) | fixed | `LostVoterTest.intactLostVoterBlocksCandidateThatLacksCommittedEntry`, `RollbackSearchTest` |
| [An old jar in a bundle replaced the new build](stale-jar-in-bundle-hides-new-build.md) | fixed | `TargetBundleTest.rejectsStaleJarInBundle` |
| [A stale `previous/lines.txt` changed a resumed campaign](stale-line-hashes-discard-resume-log.md) | fixed | `OutputDirectoryTest.previousHoldsOnlyTheFilesOfOneCampaign` |
| [A query cache that a restore leaves stale was rarely found](stale-query-cache-rarely-found.md) | fixed | `ServiceWorkloadIT.reportsQueryCacheOfFollowerUnlessRestoreClearsIt` |
| [A library whose linearizable reads return stale results passes](stale-query-result-passes.md) | fixed | `ClientResultIT.reportsCachedQueryResult` |
| [Without `step`, a read that missed another node's reply passed](stale-read-across-nodes-passes.md) | fixed | `CausalReadTest` |
| [Without `step`, a stale read passed if only a chain of messages ordered it](stale-read-after-message-chain-passes.md) | fixed | `CausalReadTest.rejectsAStaleReadOnlyIfAChainOfMessagesOrdersIt` |
| [A restarted worker looked ready without a coordinator](stale-ready-file.md) | fixed | `FleetIT.workerSendsItsResultsAndReleasesItsLeasesOnSigterm` |
| [A stall was dropped if its node stopped inside its start](stall-of-down-node-dropped.md) | fixed | `ClusterRunTest.stallOfANodeThatRefusesEachStartIsReported` |
| [A stall had one signature in the search and another in its replay](stall-signature-depends-on-carrier-thread.md) | fixed | `NodeThreadsTest.stallHasTheSameMechanismOnAThreadOfARealPool`, on JDK 25 |
| [A few paused uploads block every large write](stalled-uploads-block-large-writes.md) | fixed | `HttpConnectionTest.pausedUploadsReserveOnlyTheirOwnSize` |
| [Idle coordinators used up PostgreSQL's connections while a standby was absent](standby-outage-exhausts-connections.md) | fixed | `PostgresLedgerCheck.opensNoSessionOnServerThatCannotCommit` |
| [A start of a half-restored directory blocked the repetition of the restore](start-blocks-repeated-restore.md) | fixed | `BackupTest.startDoesNotPreventRepetitionOfInterruptedRestore` |
| [One start of a damaged copy made an export lose writes silently](start-of-copy-hides-damage-from-export.md) | fixed | `DamagedExportTest.missingEntriesAreReportedAfterEachStartOfLostNodeUntilItCatchesUp`, `exportWarnsOnlyIfEveryDirectoryIsLost` |
| [The Kubernetes startup probe could end a long migration](startup-probe-ends-migration.md) | fixed | `ShippedFilesTest.startupProbeCannotEndAMigration` |
| [A clock reading in a static final field counted as a constant](static-clock-reading-shared.md) | fixed | `SchedulingTest.staticInitializerReadsClockOfItsNode`, `HostIndependenceTest.eachIncarnationDrawsItsOwnStaticUuid` |
| [A `static final` host name was `localhost` on every node](static-host-name-is-localhost.md) | fixed | `SocketInterceptionTest.staticHostNameIsThatOfTheNode`, `SocketInterceptionTest.hostNameInASharedInitializerIsAnEscape` |
| [A node could not see an MBean of the workload's static initializer](static-mbean-is-invisible.md) | fixed | `WorkloadIT.nodeSeesRegistrationsAsItsOwnJvmWould` |
| [`check_steady_state` exhausted the heap at a low bandwidth](steady-state-at-low-bandwidth-exhausts-heap.md) | fixed | `MissedBugsIT.reportsSaturatedLinkAsInconclusive` |
| [Adding `step` to a trace without `crashed` turned a violation into a pass](steps-disable-checks-across-nodes.md) | fixed | `IncarnationEndTest.checksCommitsInOrderWithoutCrashRecords` |
| [`check --upgrade-from` blames a library whose upgrade stops all nodes](stop-all-upgrade-blames-library.md) | fixed | `.ci/previous-release`, `BuildCompatibilityTest` |
| [A signal to all processes of a worker failed its tasks](stop-signal-kills-executor.md) | fixed | `FleetTest.executorIgnoresStopSignalsAndMayPrintToStandardOutput`, `WorkerFailureTest.countsNoAttemptOfWorkerThatLeaves` |
| [A large store was killed before it had saved its checksum](stop-timeout-skips-checksum.md) | fixed | None; the code is [deleted](../replicated-ledger.md) |
| [`--restored` is forgotten after a storage error](storage-error-forgets-restored-mode.md) | fixed | `CopyDetectorTest.keepsEvidenceAfterWriteError` |
| [A correct state with two stores was reported as diverged](store-ahead-is-divergence.md) | fixed | `DurableWorkloadIT.passesStoresAtDifferentIndexes` |
| [`check-store-ready` succeeded with an etcd member down](store-ready-ignores-etcd.md) | fixed | None; the code is [deleted](../replicated-ledger.md) |
| [A test of the store times out on a busy machine](store-test-waits-for-huge-snapshot.md) | fixed | None; the code is [deleted](../replicated-ledger.md) |
| [Three ways to store an exception still showed the checker's frames](stored-exception-shows-the-checker.md) | fixed | `ThreadStackTest` with `printThroughSuper`, `serializeWithReplacement` and `formatLogRecord` |
| [Closing a file and an input stream of its channel blocked the run](stream-close-blocks-channel-input.md) | fixed | `RealJvmComparisonTest.closesChannelInputDuringCloseOfFile` |
| [`new SubmissionPublisher<>()` used the first node's common pool](submission-publisher-uses-first-nodes-pool.md) | fixed | `JdkLeakTest.eachNodePublishesOnItsOwnPool` |
| [A leader that wrongly refuses a size near an undeclared limit passes](successor-margin-hides-refused-size.md) | fixed | `MissedBugsIT.reportsRefusedSizeBelowAnotherLimit` |
| [A straggler's worker blocked the retry of its task](superseded-attempt-blocks-retry.md) | fixed | `StalledTasksTest.leasesNoTaskToWorkerThatHoldsItsEarlierAttempt` and `cancelsOverdueAttemptWhoseWorkerMustRetryTask` |
| [An unsaved change back to earlier voters passed after a restart and below `log`](superseded-voter-change-passes.md) | fixed | `ClientReplyTest.passesNoReplyForSupersededVoters` |
| [With `client_min_messages = error`, an unreplicated commit was acknowledged](suppressed-warning-acknowledges-unreplicated-commit.md) | fixed | `PostgresLedgerCheck.failsCommitWhoseWaitForStandbyIsCancelled` |
| [A suspect copy became the primary, and all members lost commits](suspect-copy-is-promoted-and-loses-commits.md) | fixed | None; the code is [deleted](../replicated-ledger.md) |
| [A member cloned twice after an interrupted rewind of a suspect directory](suspect-marker-survives-discard.md) | fixed | None; the code is [deleted](../replicated-ledger.md) |
| [A sweep was inconclusive if a damaged node rightly refused to start](sweep-after-damage-is-inconclusive.md) | fixed | `SweepTotalsTest.exemptRefusalToStartDecidesACrashPoint` |
| [Below claim level LOG, a sweep calls the installed history "old"](sweep-calls-installed-history-old.md) | fixed | `ReadBackBelowLogTest.restoredSnapshotIsTheInstalledHistory` |
| [A sweep called a crash point correct whose disk was never recovered](sweep-counts-replaced-disk-as-recovery.md) | fixed | `SweepTotalsTest.crashPointIsJudgedByItsOwnDiskIfAStepReplacesIt` |
| [A sweep can omit a second crash that release 0.4.0 tried](sweep-covers-only-pairs.md) | fixed | `FirstCrashSelectionTest.secondCrashAfterOneOfSeveralLeftoversIsFoundInTheSecondPass` |
| [A sweep passed although the crashed node never restarted](sweep-crash-in-settle-is-never-recovered.md) | fixed | `LivenessCheckIT.sweepRecoversANodeThatCrashesAtTheEndOfSettle` |
| [A sweep skips a second crash whose disk differs only in a modification time](sweep-ignores-attributes-that-a-recovery-reads.md) | fixed | `SweepCompletenessTest.secondCrashReachesADiskThatDiffersOnlyInAModificationTime` |
| [A sweep's first run took quadratic time and memory](sweep-listing-exhausts-the-heap.md) | fixed | `FirstCrashSelectionTest.aLongRunRecoversOnlyItsFirstCrashesAlone` |
| [A sweep lists damage that the cluster does not inject](sweep-lists-damage-that-the-cluster-omits.md) | fixed | `SecondPassTest.clusterAndRecoveryAloneAgreeUnderTheCorruptModel` |
| [The deciding case had a resent request only with some seeds](sweep-misses-other-restart-timings.md) | fixed | `DecidingCaseIT.crashInAResentRequestIsSwept` |
| [A sweep of a host that restarts without replicas is inconclusive](sweep-of-an-empty-host-is-inconclusive.md) | fixed | `SeveralGroupsIT.sweepOfAHostWithoutReplicasIsComplete` |
| [A sweep of a whole server skipped the second crashes that lose acknowledged writes](sweep-of-server-skips-second-crashes.md) | fixed | `SecondCrashSelectionTest.withoutAReportedStateTheLastCrashOfEachOutcomeIsRun` |
| [A sweep omitted second crashes after the recovery](sweep-omits-second-crashes-after-recovery.md) | fixed | `SweepCompletenessTest.secondCrashReachesAWriteThatOnlyARestartedNodeMakesLater`, `DecidingCaseIT.mutantIsCaughtWithTheRightAnswers` |
| [A sweep passed a second crash whose disk a step replaced](sweep-passes-second-crash-before-replaced-disk.md) | fixed | `ReplacedDiskSweepIT` |
| [A sweep passed a workload's bug if a step replaced the crashed disk](sweep-passes-workload-bug-before-replaced-disk.md) | fixed | `ReplacedDiskSweepIT.workloadStateOfAReplacedDiskIsNoPass` |
| [A sweep skips a second crash that fails only after a short downtime](sweep-recovers-a-minute-late.md) | fixed | `ProbeEnvironmentTest.sweepRecoversASecondCrashAfterItsOwnDowntime` |
| [A sweep skipped all points before a profile's addressed fault](sweep-skips-points-before-addressed-fault.md) | fixed | `SweepCompletenessTest.sweepsThePointsBeforeAndAtAnAddressedFault`, `SweepCompletenessTest.sweepsTheCallOfAnArmedFault` |
| [Below claim level LOG, a sweep skips second crashes that lose acknowledged entries](sweep-skips-second-crash-below-log-level.md) | fixed | `CrashKeyTest` |
| [A sweep passes a library that fails after a second crash in its recovery](sweep-skips-second-crash-that-changes-only-memory.md) | fixed | `SecondPassTest.secondCrashThatChangesOnlyTheMemoryOfTheNextIncarnationIsRun`, `CrashKeyTest.stepThatChangesTheNextStartChangesTheKey` |
| [Below claim level LOG, a sweep skips the second crash that loses an acknowledged write](sweep-skips-second-crash-that-loses-client-writes.md) | fixed | `SecondPassTest.lastOfSeveralEqualSecondCrashesIsRun`, `FirstCrashSelectionTest.lastOfSeveralEqualFirstCrashesGetsAllSecondCrashes` |
| [A sweep used one value of a list](sweep-uses-one-choice.md) | fixed | `GivenSettingsTest.refusesKeysThatNoRunCanSatisfy` |
| [A sweep passed although it checked no recovery](sweep-without-any-recovery-passes.md) | fixed | `SweepTotalsTest.sweepWithOnlyRefusedStartsIsNoPass`, `phaseWithOnlyRefusedStartsIsNoPass` |
| [Another bug's finding clears a probe's deferred lost entry](symptom-clears-deferred-lost-entry.md) | fixed | `SearchLimitsIT.violationOfAnotherCrashClearsNoDeferredViolation` |
| [Any I/O error excused an exception that said "resync failed"](sync-failed-substring-excuses-exception.md) | fixed | `ExemptionTest.falseReturnValueExemptsNoWordThatOnlyContainsAStorageTerm` |
| [A wrapper from `Collections::synchronizedList` took the real monitor](synchronized-wrapper-by-method-reference.md) | fixed | `RealJvmComparisonTest.returnsResultOfRealThreads` |
| [System resources came from the checker's class path](system-resource-lookup-misses-library.md) | fixed | `RealJvmComparisonTest.returnsResultOfRealJvm` |
| [The unit `crashpoint-coordinator` cannot write its SQLite ledger](systemd-coordinator-cannot-write-its-ledger.md) | fixed | `ManualProceduresIT.letsCoordinatorUnitWriteItsLedger` |
| [`--target ./raft` checked the bundled library](target-path-selects-bundled-target.md) | fixed | `TargetBundleTest.neverResolvesAPathToABundledTarget`, `CheckedInputsIT.eachWayToNameABuildAndEachPrintedCommandShowsItsBug` |
| [Teams with one configuration name share a history of findings](teams-share-one-history.md) | fixed | `FleetSharingTest.keepsHistoriesOfTeamsApart` |
| [An error at the start of `check` left the earlier `pass` in place](temporary-directory-error-keeps-old-pass.md) | fixed | `OutputReuseIT.aMissingTemporaryDirectoryArchivesTheReportAndKeepsTheInputs` |
| [Two requirements of the rules are stated on no page](term-behind-log-breaks-no-stated-rule.md) | fixed | `RuleTest` |
| [A thread's own stack differs between a search and a replay](thread-stack-shows-the-checker.md) | fixed | `ThreadStackTest` |
| [A throttled SOFAJRaft download of a large command is reported as a stall](throttled-download-of-large-command-is-a-stall.md) | fixed | `ThreadedTargetsIT.throttledDownloadThatOutlastsTheTimeoutIsNoStall` |
| [`--time-limit` does not end a run that is busy in a workload's code](time-limit-waits-for-busy-workload.md) | fixed | `VerdictDeadlineIT.aRunThatOutlastsTheDeadlineIsAnErrorWithItsSeed`, `TaskDeadlineTest` |
| [The model `torn` put garbage into synced bytes](torn-garbage-in-synced-bytes.md) | fixed | `MappedFileTest.garbageSparesTheSyncedBytesOfAStoredPage`, `IoFaultTest.rewriteAfterAFailedSyncExposesNoSyncedByteToGarbage` |
| [Two power losses during recovery left a node unable to restart](torn-repair-prevents-restart.md) | fixed | `InterruptedRepairIT` |
| [A torn state file kept a server from starting](torn-state-file-prevents-server-start.md) | fixed | `CopyDetectorTest.tornStateIsNoEvidenceOfACopy`, `CopyDetectorTest.tornPositionContinuesFromTheClock` |
| [`validate` calls a server's proven data loss inconclusive](trace-beside-storage-hides-violation.md) | fixed | `DiskPositionTest`, `RestoreIT.lostEntriesAreAViolationWithTheTraceBesideTheStorage` |
| [A trace that began at a snapshot was checked against no quorum or voter rule](trace-from-snapshot-skips-voter-rules.md) | fixed | `TraceStartTest` |
| [A deleted trace file grows without a limit](trace-limit-ignored-after-file-removal.md) | fixed | `TraceFileTest.endsAtLimitAfterFileIsDeleted` |
| [A healthy cluster is inconclusive once its leader's trace is full](trace-limit-makes-healthy-cluster-inconclusive.md) | fixed | `UnorderedValidatorTest.acceptsReceiptsFromANodeWhoseRecorderHasStopped`, `TraceFileTest.recordsThatItStopsAtItsLimit` |
| [`replay --trace-output` deleted a foreign file](trace-output-deletes-foreign-file.md) | fixed | `ForeignTraceFileTest.keepsAFileWithoutALineFeed` |
| [`replay --trace-output` failed with several groups if only another timing showed the bug](trace-output-of-groups-fails-on-another-timing.md) | fixed | `SeveralGroupsIT.traceOutputHoldsTheRunThatReplacesAPassingOne` |
| [Attribution and ranking blocked a campaign for minutes, without output](triage-blocks-campaign-silently.md) | fixed | `ShrinkerTest.overdueFindingIsReportedUnshrunkAndReplays`, `variantIsAbandonedAtItsEventLimit`. No test has a library that spins only in a variant |
| [A store member with a truncated log segment never started](truncated-segment-prevents-clone.md) | fixed | None; the code is [deleted](../replicated-ledger.md) |
| [A trusted node became lost](trusted-majority-does-not-start.md) | fixed | None; the code is [deleted](../restore.md) |
| [`--trust-disk` on a volume snapshot loses an acknowledged write](trusted-undetected-copy-loses-writes.md) | fixed | `BackupTest.exportTakesTheNewestLogAndChangesNothing` |
| [A codec with a static field is an escape during an upgrade](two-builds-share-static-field-slot.md) | fixed | `TwoBuildsTest` |
| [Two members that both need a rewind wait for each other](two-diverged-members-deadlock.md) | fixed | None; the code is [deleted](../replicated-ledger.md) |
| [Two workers whose executors are killed turn good runs into errors](two-faulty-workers-fail-campaign.md) | fixed | `WorkerFailureTest.blamesNoRunForFaultyWorkersWhileHealthyOneIsBusy`, `failsNoMergeOnFaultyWorkersWhileHealthyOneIsInContact`, `boundsAttemptsOfRunThatEndsEveryExecutor`, `blamesNoRunForFaultyWorkersWhileHealthyOneIsIdle`, `blamesNoRunForWorkersThatBecomeFaulty` |
| [Two workers with full disks failed a campaign](two-full-disks-fail-campaign.md) | fixed | `WorkerFailureTest.keepsTaskForHealthyWorker`, `FleetTest.keepsTaskThatWorkerCannotSave` |
| [Two old disks of five lost a write](two-rollbacks-lose-writes.md) | fixed | `LostVoterTest.twoRolledBackVotersOfFiveElectNoLeaderThatLacksCommittedEntry`, `RollbackSearchTest` |
| [Unanswered deletes make the linearizability search quadratic](unanswered-deletes-slow-the-order-search.md) | fixed | `LinearizabilityCheckerTest.agreesWithEnumerationOfAllOrders` checks the results; no test asserts the speed |
| [A finding that a run showed was marked `fixed`](unconfirmed-finding-marked-fixed.md) | fixed | `BaselineChainIT.anUnconfirmedViolationKeepsItsEarlierFindingOngoing` |
| [A new voter that the leader has not contacted counts as caught up](uncontacted-voter-counts-as-caught-up.md) | fixed | `PendingWorkIT.uncontactedVoterHasNotCaughtUp`, `IdleVoterChangeCheckTest.laggingVoterThatGetsOnlyHeartbeatsIsAViolation` |
| [Without `step`, the quorums of `by_coordinator` and `half_of_even` were not checked](undecided-quorums-pass-without-steps.md) | fixed | `UnorderedQuorumTest` |
| [A night passed although the rerun of a baseline's finding was undecided](undecided-rerun-passes-the-night.md) | fixed | `MissingEvidenceIT.anUndecidedRerunOfAnyRuleFailsTheNight` |
| [A scripted progress check ran without its capability](undeclared-progress-step.md) | fixed | `LivenessCheckTest.scriptedSteadyStateCheckNeedsItsCapability` |
| [A volume snapshot of a former only voter leads alone](undetected-copy-of-only-voter-leads-alone.md) | fixed | `SmallGroupTest.changeFromOneOrToFewerThanThreeIsRejected`, `RecoveryTest.onlyVoterOfEarlierReleaseLeadsOnlyOnceItIsConfirmed`, `UpgradeCheck.smallGroupOpensAndOnlyPairGrows` |
| [Three stops of a fleet were never diagnosed](undiagnosed-fleet-stops.md) | fixed | `ReplicaFaultCheck.losesAndRepeatsNothing` repeats the faults of the first and the third; `StalledTasksTest` |
| [`validate` passes some traces that no filling of their gaps explains](unfillable-gap-passes.md) | fixed | `ValidateCommandTest.traceThatNoFillingExplainsIsNoPass`, `LegalBehaviourTest.givesNoPassIfAnyOneEventIsMissing`, `GapEnumerationTest` |
| [An unfinished clone counted as a replica, and one lost disk lost the ledger](unfinished-clone-permits-rewind.md) | fixed | None; the code is [deleted](../replicated-ledger.md) |
| [An unfinished report overwrote the one in `previous/`](unfinished-report-overwrites-previous.md) | fixed | `OutputDirectoryTest.aKillOrPowerLossAtAnyCallKeepsTheLastReportAndEveryForeignFile` |
| [A declared call that the client lacked was blamed on the server](unimplemented-client-call-blamed-on-server.md) | fixed | `ClientLevelTest.declaredCallThatTheClientLacksIsAnErrorOfTheAdapter` |
| [`check /dev/stdin` failed on an unlinked file](unlinked-standard-input-fails-check.md) | fixed | `OutputReuseIT.readsAConfigurationFromAnUnlinkedStandardInput` |
| [`System.getProperties().get` was null for a property that `getProperty` returned](unlisted-property-is-no-map-entry.md) | fixed | `RunIndependenceTest.unlistedPropertyBehavesAsAnEntryOfTheMap` |
| [A crash window was blamed for damage that needs no crash](unmasking-cancels-attribution-trials.md) | fixed | `MaskTest.anUnmaskingEndsOnlyTheMasksBeforeIt` |
| [An AppleDouble entry ended `check` after its whole search](unparsable-jar-entry-fails-campaign.md) | fixed | `CheckedInputsIT.anAppleDoubleFileInTheLibraryIsNoClass` |
| [A leader whose HTTP port is cut off keeps leading](unreachable-leader-keeps-leading.md) | fixed | `CoordinatorFaultIT.transfersLeadershipIfFollowersCannotReachHttpPort`, `PeerContactsTest` |
| [A client that does not read its 417 responses exhausts the heap](unread-expect-responses-exhaust-heap.md) | fixed | `HttpConnectionTest.ordersRefusalsAndNeverExecutesTheirBodies`, `checksTokenBeforeExpectationAndSize` |
| [A cached jar that could not be read was never replaced](unreadable-cached-jar-disables-worker.md) | fixed | `JarCacheTest.replacesJarThatCannotBeRead` |
| [One worker's unreadable cached jar turns good runs into errors](unreadable-cached-jar-turns-runs-into-errors.md) | fixed | `FleetTest.blamesWorkerForJarThatChangesDuringTask` |
| [A replica never replaces a file whose read fails](unreadable-file-is-never-replaced.md) | fixed | `ReplicatedDatabaseTest.replacesUnreadableFile` |
| [Quorums went unchecked after an entry that no node recorded](unrecorded-entry-disables-quorums.md) | fixed | `HiddenEntryTest` |
| [An unrelated `-D` option changed ZooKeeper's trace](unrelated-option-changes-the-trace.md) | fixed | `RunIndependenceTest.unrelatedPropertyAddsNoPreemptionPoint` |
| [A `not-reproduced` finding left the baseline](unreproduced-finding-leaves-baseline.md) | fixed | `BaselineIT.unreproducedFindingIsRerunUntilItShowsAgain` |
| [An unsaved voter change passed if the group ever had those voters](unsaved-voter-change-passes.md) | fixed | `ClientReplyTest.passesAChangeBackToEarlierVotersOnlyIfItIsSaved` |
| [A clone that lost power before its sync was elected, and lacked acknowledged rows](unsynced-clone-is-trusted.md) | fixed | None; the code is [deleted](../replicated-ledger.md) |
| [A kill and a power loss make a server's own directory look like a copy](unsynced-marker-state-looks-like-copy.md) | fixed | `RaftServerTargetIT.killAndPowerLossInTwoRenewalsAreNoCopy` |
| [A loss of what a restore tool wrote is not traced to its missing sync](unsynced-write-of-a-tool-is-not-traced.md) | fixed | `CauseIT.tracesAnUnsyncedWriteOfTheRestoreTool` |
| [A mishandled I/O error counted as another bug if no trial could test it](untested-error-reads-as-another-bug.md) | fixed | `RenamedCodeIT.anUntestedErrorMayBeTheMishandledOne` |
| [Pages and commands described campaigns untruly](untrue-campaign-states.md) | fixed | `FleetIT.findsMutantOnWorkersAndStopsThemOnExit`, `FleetIT.workerSendsItsResultsAndReleasesItsLeasesOnSigterm`, `FleetIT.neverPassesWithoutWorkersOrResults` |
| [A lagging node reused a term after the restore of a majority](untrusted-candidate-reuses-term.md) | fixed | None; the code is [deleted](../restore.md) |
| [While the ledger could not commit, `check` waited for ever](unwritable-ledger-shown-as-running.md) | fixed | `LedgerTest.countsNoWorkerWhileNoCycleCommits` |
| [A campaign stayed "running" for ever after an upgrade](upgrade-leaves-campaign-running.md) | fixed | `ReleaseLedgerTest.keepsTasksAndCancelsRunningCampaign` |
| [An upgrade sweep loads the library again for each run of its second pass](upgrade-sweep-reloads-the-library.md) | fixed | `SecondPassTest.viewsOfABuildShareItsInstrumentedCopy` |
| [A checkout that was upgraded in place was another build](upgraded-checkout-is-another-build.md) | fixed | `CheckoutScriptIT.aRemovedSourceLeavesNoOutputOfItsModule` |
| [A new process had an uptime of eleven days](uptime-does-not-start-at-zero.md) | fixed | `JdkLeakTest.uptimeCountsFromTheStartOfTheProcess` |
| [A compare-and-set writes on a mismatch if its URL has `+` or `#`](url-decoding-differs.md) | fixed | `HttpApiIT.refusesAmbiguousTargetsAndOversizedExpectedValue` |
| [A URL handler's `parseURL` and `getDefaultPort` were ignored](url-handler-overrides-are-ignored.md) | fixed | `WorkloadIT.nodeSeesRegistrationsAsItsOwnJvmWould` |
| [A file with more than 50 aliases was refused](valid-yaml-aliases-refused.md) | fixed | `YamlAliasTest` |
| [`validate` blames a read after a restore whose event is in a gap](validate-blames-read-after-unrecorded-restore.md) | fixed | `RestoredClusterIT.validateDoesNotBlameAReadAfterAnUnrecordedRestore` |
| [`validate` needed heap for each read](validate-keeps-every-read.md) | fixed | `CausalReadRulesTest` |
| [`validate` needs several times the heap that the manual states](validate-needs-heap-for-every-entry.md) | fixed | `ValidationHeapIT` |
| [CI did not notice a stale patch in seven sets of mutants](verify-omits-mutant-sets.md) | fixed | `mutants/compile` |
| [`verify-target` accepted broken adapters](verify-target-accepts-broken-adapters.md) | fixed | `TargetVerifierIT` |
| [`verify-target` did not compare the texts of failures](verify-target-ignores-failure-texts.md) | fixed | `FailureTextComparisonTest` |
| [`validate` blames the server after an unannounced restore of its storage and its trace](volume-snapshot-with-trace-false-alarm.md) | fixed | `RestoreIT.volumeSnapshotCausesNoFalseAlarm` |
| [A reply to a voter change during recovery passed](voter-change-reply-before-recovery-passes.md) | fixed | `ClientReplyTest.rejectsAReplyToAChangeDuringRecovery` |
| [A voter whose catch-up took more than 60 s was never added](voter-is-never-added-if-transfer-exceeds-60-s.md) | fixed | `SlowLearnerTest`, `InterruptedVoterChangeIT` |
| [Below claim level LOG, the voters are "unknown" after a loss that cannot hold a configuration](voters-are-unknown-after-a-loss-without-a-configuration.md) | fixed | `ReadBackBelowLogTest.requestedChangeLeavesVotersUnknownOnlyIfAReceivedEntryCanHoldIt`, `ClaimLevelAgreementIT.sweepAnswersUnknownOnlyIfACrashCanLoseAWrittenInstall` |
| [`fleet runs` exited with 0 after violations](w1-fleet-runs-exits-zero.md) | fixed | `FleetTaskRunnerIT.aRepeatedTaskHasTheVerdictOfItsRuns` |
| [The jgroups-raft adapter removed the last voter](w19-jgroups-adapter-removes-last-voter.md) | fixed | `ThreadedTargetsIT.jgroupsAdapterKeepsLastVoterAfterInheritedRemoval` |
| [`validate` reports lost data after a safe, unannounced restore](w24-validate-alarms-after-safe-restore.md) | fixed | `RestoreIT.volumeSnapshotCausesNoFalseAlarm`, `TraceFileTest.revealsRollbackWithinIncarnation` |
| [One slow task could fail a campaign with millions of `--runs`](waiting-summaries-exceed-merge-limit.md) | fixed | `SummaryBatchTest` |
| [The watchdog once crashed JDK 25](watchdog-crashed-jdk-25.md) | fixed | `.ci/watchdog` |
| [Weak and identity maps differ from the JDK's](weak-and-identity-maps-differ.md) | fixed | `RealJvmComparisonTest.returnsResultOfRealPlatform` |
| [A voter change that the checker withheld counts as a stall, or as requested](withheld-voter-change-blamed-on-library.md) | fixed | `BackupRestoreIT.withheldVoterChangeIsNoStall`, `BackupRestoreIT.withheldVoterChangeIsInconclusive` |
| [Work that continues after a completed stop passes](work-after-stop-passes.md) | fixed | `DeclaredPromisesIT.reportsOnlyTheMutant` |
| [A worker's crash after the time limit fails the determinism check of a correct library](worker-crash-after-time-limit-fails-determinism-check.md) | fixed | `TaskDeadlineTest.repeatedAttemptFinishesItsReplays` |
| [During an outage, SIGTERM can end a worker with status 143](worker-exits-143-during-outage.md) | fixed | `CoordinatorFaultIT.workerExitsWithZeroWhileItsExchangeIsPending` |
| [One worker fault hung every coordinator](worker-fault-hangs-coordinators.md) | fixed | `WorkerFailureTest.servesOtherCampaignWhileOnlyFaultyWorkerIsFreeForSeries` |
| [A -D option that only a worker had turned a violation into a pass](worker-only-property-hides-bug.md) | fixed | `FleetIT.makesNoRunWithSystemPropertyThatCampaignLacks` |
| [A server's worker with a backlog is taken for a busy loop](worker-with-backlog-is-taken-for-a-busy-loop.md) | fixed | `LongLoopTest.workerKeepsUpWithTheRequestsThatItsNodeHasRead` |
| [A library could swallow a workload's `Error`](workload-error-is-swallowed.md) | fixed | `WorkloadDriverTest.errorIsReportedBeforeTheLibraryCanCatchIt` |
| [A workload's files get the good library a `resource-leak`](workload-files-count-as-library-leak.md) | fixed | `WorkloadFilesIT.fileOfAWorkloadIsNoLeak` |
| [A workload whose replicas diverge by hash order passes](workload-hash-order-passes.md) | fixed | `WorkloadIT.reportsApplyThatDependsOnHashOrder` |
| [With a workload, the harness hides a missing sync of the data directory](workload-hides-missing-directory-sync.md) | fixed | `WorkloadFilesIT.harnessDoesNotSyncTheDataDirectory` |
| [A workload's `interception.properties` replaced the adapter's, or was ignored](workload-interception-file-replaces-the-adapters.md) | fixed | `TargetBundleTest.addsThePolicyOfAWorkloadToThatOfTheAdapter` |
| [A large snapshot of a correct workload was reported as a stall](workload-snapshot-exceeds-timeouts.md) | fixed | `DurableWorkloadIT.passesSnapshotFarAboveItsPaddedSize` |
| [A workload's state was reported as a leak](workload-state-reported-as-leak.md) | fixed | `ClusterRunTest.growthOfAWorkloadIsNoLeak` |
| [A workload's own write is blamed on the stopped library](workload-write-blamed-after-stop.md) | fixed | `CompletedStopTest.acceptsAChangeOfTheWorkloadsFiles` |
| [A wrapped `OutOfMemoryError` passes in one process](wrapped-out-of-memory-passes.md) | fixed | `SimulationTest.caughtWrapperOfOutOfMemoryErrorEndsRun` |
| [`FileWriter` and `Files.copy` made other writes on JDK 25](write-calls-differ-between-jdks.md) | fixed | `WriteCallsTest.makesExpectedWrites`, on both JDKs |
| [The simulated `OutputStreamWriter` repeated a failed write](writer-repeats-failed-write.md) | fixed | `RealJvmComparisonTest.returnsResultOfRealJvm`, `WriteCallsTest.makesExpectedWrites` |
| [A durable state that is proved wrong is answered "data unknown"](wrong-durable-state-is-answered-unknown.md) | fixed | `ReadBackBelowLogTest.divergedWorkloadHasIncorrectData` |
| [A snapshot with the data of another index, or a wrong term, passed](wrong-snapshots-accepted.md) | fixed | `SnapshotContentTest` |
| [A target's use of XML changed the URLs of the whole JVM](xml-handler-changes-other-urls.md) | fixed | `JdkLeakTest.urlsOutsideATargetKeepTheirMeaning` |
| [An XInclude read the real disk](xml-include-reads-the-real-disk.md) | fixed | `JdkLeakTest.includesFileOfTheSimulatedDisk`, `readsExternalTypeFromTheSimulatedDisk`, `documentIncludesNothingFromTheRealDisk`, `includeFromAHostIsAnEscapeOnlyInANode` |
| [The JDK's XML parser read the real disk](xml-parser-reads-the-real-disk.md) | fixed | `JdkLeakTest.reportsEscape` |
| [Nodes were stopped with `faults.clean_stops: 0`](zero-clean-stops-still-stops-nodes.md) | fixed | `GivenSettingsTest.noStepIsACleanStopIfTheirCountIsZero` |
| [`faults.crashes: 0` cancelled `faults.install_crash_percent`](zero-crashes-cancel-install-crashes.md) | fixed | `GivenSettingsTest.installCrashesNeedNoUniformCrashes` |
| [A ZooKeeper violation from JDK 25 passed on JDK 17](zookeeper-finding-differs-on-other-jdk.md) | fixed | `RunIndependenceTest.listedPropertiesDoNotDependOnTheJvm` |
| [An unfinished change to one voter stops a group that is upgraded from 0.2.0](upgrade-deadlock.md) | fixed for a trusted start; the wait without one is not a bug | None; the code is [deleted](../restore.md) |
| [Two bugs with one observable mechanism are one finding](bugs-with-one-mechanism-share-a-finding.md) | limit | none; the builds with one fix are not committed |
| [Some runs on third-party targets have no practical bound](computation-escapes-work-budget.md) | limit | `UncountedWorkTest` |
| [A mute hides a second bug with the same signature](mute-hides-second-bug.md) | limit | `SignatureIT.twoBugsHaveTwoSignatures` |
| [A muted bug returns under another signature](muted-bug-returns-as-new.md) | limit | `SignatureIT.oneBugHasOneSignature` |
| [An old copy forms a second group with a removed node that was emptied](old-copy-leads-with-emptied-removed-node.md) | limit | `SmallGroupTest.oldCopyAndEmptiedRemovedNodeElectNoLeader` for the pair, `UndetectableRollbackTest.oldCopyAndRemovedNodesLoseCommittedEntryBecauseOfOpenBug` |
| [Two uses of enum constants behave differently in the sandbox](remaining-jdk-differences.md) | limit | `RealJvmComparisonTest.differsFromRealJvmAsDocumented` |
| [A process that is restored with its memory stays confirmed](restored-memory-image-stays-confirmed.md) | limit | `UndetectableRollbackTest.memoryImageLosesCommittedEntryBecauseOfOpenBug` |
| [A serialized collection cannot be read outside the simulator](serialized-collections-have-simulated-names.md) | limit | `RealJvmComparisonTest.differsFromRealJvmAsDocumented`, with `serializeHashMap` |
| [A slow leak passes](small-leaks-pass.md) | limit | `DeclaredPromisesIT.reportsOneByteAboveALimit`, `reportsOnlyTheMutant`, `ResourceHistoryTest.acceptsLeakOfOneFileInTwoRepetitionsBecauseOfOpenBug`, `reportsLeakOnlyAbove52FilesIn64Repetitions` |
| [A sweep misses a violation that needs another timing of the restart](sweep-depends-on-restart-timing.md) | limit | `DecidingCaseIT.serviceDuringARecoveryIsFoundWithoutASlowNode`, `ExhaustiveStrategyTest.sweepDelaysEachKindOfCallOnceAndEachFirstCrash` |
| [The `linux` model tears a page in a way that was never measured](tear-within-page-is-unmeasured.md) | limit | `LossClassificationTest.tearsPageOnlyWithSmallerAtomicWrites` |
| [After a clock jump, one build's coordinator expires the live workers of another build](clock-jump-expires-leases-of-other-build.md) | not a bug | none, because the manual excludes two builds on one ledger |
| [One finding of Ratis delayed a report by five minutes](costly-attribution-delays-report.md) | not a bug | none, because the verdict is right |
| [Two ways in which a fleet waits](fleet-stalls.md) | not a bug | `FleetTest.startsNoTaskWithoutLedger` |
| [A handled I/O error excuses a later stall](handled-error-excuses-stall.md) | not a bug | `LivenessCheckTest.ioErrorExemptsAStallUnlessTheTargetDeclaresProgress` |
| [A late stop that does not name its I/O error is reported](late-stop-without-named-error.md) | not a bug | `ExemptionTest.outlivedErrorExemptsNoOtherException` |
| [Two of three voters wait after one of them restarts](majority-up-but-no-service.md) | not a bug | `RollbackTest.rolledBackVoterLetsNoDeposedLeaderCommitOrRead` |
| [Release 0.2.0 exited with 3 on a correct library](out-of-memory-error-in-0.2.0.md) | not a bug | none, because the fault is in that release |
| [A node that leads its term again after a restart gets `two-leaders`](resumed-leader-reported-as-two-leaders.md) | not a bug | `RuleTest` |
| [A library that compacts single entries may get `incoherent-recovery`](single-entry-compaction.md) | not a bug | `ModelSearchTest.findsACounterexampleWithoutOneGuard` |
| [Crash points that the search skips can give new states](skipped-crash-points-differ.md) | not a bug | `RecoveredStateStrategyTest` |
| [A member that returned to 0.3.0 is refused at its second upgrade](upgrade-after-downgrade-is-refused.md) | not a bug | `LastBatchRecoveryTest.stopsOnShortenedLogWithoutIntactSlot`, for the refusal and its repair |
| [Ten worker crashes turn a task into an error](worker-restarts-fail-task.md) | not a bug | `WorkerFailureTest.failsTaskThatEndsEveryWorker`, `WorkerFailureTest.countsNoAttemptOfWorkerThatLeaves` |
| [Five violations on a patched jgroups-raft are unexplained](patched-jgroups-raft-unexplained-violations.md) | not reproducible | `MergeTest` for the stalls; none for the lost write, whose seed and build are lost |
