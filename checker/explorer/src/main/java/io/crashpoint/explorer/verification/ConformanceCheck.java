package io.crashpoint.explorer.verification;

import static io.crashpoint.explorer.verification.ExpectedEvent.expectEvent;
import static io.crashpoint.explorer.verification.ExpectedEvent.expectMessage;
import static io.crashpoint.explorer.verification.ExpectedEvent.expectMessageFields;
import static io.crashpoint.explorer.verification.ExpectedEvent.expectRecovery;

import io.crashpoint.model.Rule;
import io.crashpoint.model.Violation;
import io.crashpoint.target.Capability;
import io.crashpoint.target.Target;
import io.crashpoint.target.optional.BackupTools;
import io.crashpoint.trace.ClaimLevel;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.Message.Kind;
import io.crashpoint.trace.NodeSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A scenario that uses one feature, with the events that must show it, in causal order.
 *
 * @param optional whether a library may lack the feature
 * @param script the body of a scenario file
 */
record ConformanceCheck(
    String name, boolean optional, String script, List<ExpectedEvent> expectedEvents) {
  /** The rules whose violation is the cause of missing events, never their effect. */
  private static final Set<Rule> NODE_FAILURES =
      Set.of(Rule.NODE_FAILED, Rule.NODE_HUNG, Rule.CANNOT_RESTART);

  /** The check without which no other can pass. */
  static final ConformanceCheck REPLICATION =
      createCheck(
          "replication",
          false,
          "steps: [{write: 5}]",
          expectEvent(
              Event.Recovered.class, "call NodeObserver.reportRecovered when recovery ends"),
          expectEvent(Event.VoteDurable.class, "report it when the term and vote are durable"),
          expectMessage(Kind.VOTE_REQUEST),
          expectMessage(Kind.VOTE_RESPONSE),
          expectMessageFields(
              message ->
                  message.kind() == Kind.VOTE_RESPONSE && message.success() && message.term() > 0,
              "VOTE_RESPONSE with success and a term"),
          expectEvent(Event.BecameLeader.class, "report it before the leader's first message")
              .withLevel(ClaimLevel.LEADERS),
          expectEvent(Event.EntryAppended.class, "report each entry that the log gains"),
          expectEvent(Event.LogDurable.class, "report it when a sync of the log returns"),
          expectMessage(Kind.APPEND_REQUEST),
          expectMessage(Kind.APPEND_RESPONSE, Kind.FETCH_REQUEST),
          expectMessageFields(
              ConformanceCheck::isAcknowledgement,
              "successful APPEND_RESPONSE, or FETCH_REQUEST, with an index"),
          expectEvent(Event.Committed.class, "report it before the entries are applied"),
          expectEvent(
              Event.Applied.class, "pass each command to KeyValueStateMachine.applyCommand"),
          expectEvent(
              Event.WriteAcknowledged.class,
              "call OperationCallback.onSuccess with the entry's index"),
          expectEvent(
                  Event.StorageCalled.class,
                  "there is no crash point: keep files in NodeEnvironment.getDataDirectory, or use DeclaredStore")
              .withLevel(ClaimLevel.CLIENTS));

  static final String INSTALL_NAME = "snapshot install";

  private static final String SNAPSHOT_SCRIPT =
      "steps: [{write: 5}, {catch_up: all}, {snapshot: {nodes: all, optional: true}}, {wait: 1s}, {crash: {nodes: all, kind: process-kill}}, {restart: all}]";
  private static final String INSTALL_SCRIPT =
      "steps: [{elect: A}, {isolate: B}, {write: 200}, {snapshot: {nodes: all, optional: true}}, {wait: 1s}, {write: 2}, {heal: all}]";

  /** Returns the further checks of {@code target}. */
  static List<ConformanceCheck> listFeatureChecks(Target target) {
    ClaimLevel level = target.getProtocolProfile().claimLevel();
    if (level == ClaimLevel.CLIENTS) {
      return ClientChecks.listServerChecks(target.getCapabilities());
    }
    List<ConformanceCheck> checks = new ArrayList<>();
    checks.add(
        createCheck(
            "restart",
            false,
            "steps: [{write: 5}, {crash: {nodes: all, kind: process-kill}}, {restart: all}]",
            expectRecovery(state -> state.term() > 0, "a term"),
            expectRecovery(state -> !state.entries().isEmpty(), "entries")));
    checks.add(
        createCheck(
            "log truncation",
            false,
            "steps: [{elect: A}, {write: 3}, {isolate: A}, {burst: {count: 3, nodes: A}}, {wait: 100ms}, {elect: [B, C]}, {write: 3}, {heal: all}]",
            expectEvent(Event.SteppedDown.class, "report it when a leader stops leading")
                .withLevel(ClaimLevel.LEADERS),
            expectEvent(
                Event.LogTruncated.class, "report it before conflicting entries are replaced")));
    checks.addAll(target.keepsOwnSnapshots() ? listOwnSnapshotChecks() : listSnapshotChecks());
    if (level.includes(ClaimLevel.VOTERS)) {
      checks.add(
          createCheck(
              "voter change",
              true,
              "steps: [{elect: A}, {write: 3}, {change_voters: {to: [A, B, D], optional: true}}]",
              new ExpectedEvent(
                  event ->
                      findConfiguration(event)
                          .filter(configuration -> NodeSet.contains(configuration.voters(), 3))
                          .isPresent(),
                  "TargetNode.changeVoters never led to "
                      + (level == ClaimLevel.LOG ? "an entry" : "a ConfigurationApplied claim")
                      + " whose configuration holds the new voter",
                  level),
              expectEvent(
                  Event.ConfigurationChanged.class,
                  "report it when the membership in force changes")));
    }
    checks.addAll(listCapabilityChecks(target.getCapabilities()));
    return checks;
  }

  private static List<ConformanceCheck> listSnapshotChecks() {
    return List.of(
        createCheck(
            "snapshot",
            true,
            SNAPSHOT_SCRIPT,
            expectEvent(
                Event.SnapshotCaptured.class,
                "TargetNode.requestSnapshot never led to KeyValueStateMachine.captureSnapshot"),
            expectEvent(Event.SnapshotSaved.class, "report it when the snapshot is durable"),
            expectEvent(
                Event.SnapshotRestored.class,
                "load the snapshot with KeyValueStateMachine.beginRestore"),
            expectRecovery(state -> state.snapshot() != null, "a snapshot")),
        createCheck(
            INSTALL_NAME,
            true,
            INSTALL_SCRIPT,
            expectMessage(Kind.SNAPSHOT_CHUNK),
            expectEvent(
                Event.SnapshotRestored.class,
                "configure the library to compact 200 entries behind a snapshot, and load a peer's"
                    + " snapshot with KeyValueStateMachine.beginRestore"),
            expectEvent(
                Event.InstallStarted.class,
                "report it before a recovery could return the peer's snapshot"),
            expectEvent(
                Event.InstallFinished.class, "report it when the peer's snapshot is durable")));
  }

  private static List<ConformanceCheck> listOwnSnapshotChecks() {
    return List.of(
        createCheck(
            "snapshot",
            true,
            SNAPSHOT_SCRIPT,
            expectEvent(
                Event.SnapshotCaptured.class,
                "call KeyValueStateMachine.captureSnapshot when TargetNode.requestSnapshot has led to a snapshot"),
            expectRecovery(
                state -> !state.entries().isEmpty(), "the snapshot's commands as entries")),
        createCheck(
            INSTALL_NAME,
            true,
            INSTALL_SCRIPT,
            expectEvent(
                    Event.InstallStarted.class,
                    "configure the library to send a snapshot to a node that lacks 200 entries, and report its arrival")
                .withLevel(ClaimLevel.STATE_MACHINE),
            expectEvent(Event.InstallFinished.class, "report it when the node serves that snapshot")
                .withLevel(ClaimLevel.STATE_MACHINE)));
  }

  private static List<ConformanceCheck> listCapabilityChecks(Set<Capability> capabilities) {
    List<ConformanceCheck> checks = new ArrayList<>();
    if (capabilities.contains(Capability.LINEARIZABLE_READS)) {
      checks.add(
          createCheck(
              "reads",
              false,
              "traffic: {read_percent: 50}\nsteps: [{write: 40}]",
              expectEvent(
                  Event.ReadAnswered.class,
                  "complete TargetNode.requestRead, or do not declare LINEARIZABLE_READS")));
    }
    if (capabilities.contains(Capability.LEADERSHIP_TRANSFER)) {
      checks.add(
          createCheck(
              "leadership transfer",
              false,
              "steps: [{elect: A}, {write: 3}, {catch_up: all}, {transfer: B}, {wait: 1s}]",
              expectEvent(
                      Event.SteppedDown.class,
                      "implement TargetNode.transferLeadership, or do not declare LEADERSHIP_TRANSFER")
                  .withLevel(ClaimLevel.LEADERS)));
    }
    if (capabilities.contains(Capability.CLEAN_STOP)) {
      checks.add(
          createCheck(
              "clean stop",
              false,
              "steps: [{elect: A}, {write: 3}, {stop: B}]",
              expectEvent(
                  Event.Crashed.class,
                  "implement TargetNode.stopNode, or do not declare CLEAN_STOP")));
    }
    if (capabilities.contains(Capability.LEARNERS)) {
      checks.add(
          createCheck(
              "learners",
              true,
              "steps: [{elect: A}, {write: 3}, {change_learners: {learners: D, optional: true}}]",
              new ExpectedEvent(
                  event ->
                      findConfiguration(event)
                          .filter(configuration -> configuration.learners() != 0)
                          .isPresent(),
                  "with the default settings, TargetNode.addLearner never led to a configuration with a learner",
                  ClaimLevel.VOTERS)));
    }
    return checks;
  }

  /** Returns a check for each way in which {@code tools} save a backup. */
  static List<ConformanceCheck> listRestoreChecks(@Nullable BackupTools tools) {
    List<ConformanceCheck> checks = new ArrayList<>();
    if (tools != null && tools.getFeatures().contains(BackupTools.Feature.EXPORT)) {
      checks.add(createRestoreCheck("export", "export"));
    }
    // Tools with neither feature fail this check, which names the missing one.
    if (tools != null
        && (checks.isEmpty() || tools.getFeatures().contains(BackupTools.Feature.ONLINE_BACKUP))) {
      checks.add(createRestoreCheck("online backup", "back_up"));
    }
    return checks;
  }

  private static ConformanceCheck createRestoreCheck(String name, String backupStep) {
    return createCheck(
        name + " and restore",
        false,
        "steps: [{write: 5}, %s, {write: 2}, {restore: [A, B, D]}, {write: 2}, {crash: all}]"
            .formatted(backupStep),
        expectEvent(Event.BackupSaved.class, "the backup tools saved no " + name),
        expectEvent(Event.ClusterRestored.class, "BackupTools.restoreNode did not return"));
  }

  private static boolean isAcknowledgement(Message message) {
    return message.index() > 0
        && (message.kind() == Kind.FETCH_REQUEST
            || (message.kind() == Kind.APPEND_RESPONSE && message.success()));
  }

  /** Returns the configuration of the entry that {@code event} reports, if any. */
  private static Optional<Configuration> findConfiguration(Event event) {
    if (event instanceof Event.EntryAppended appended) {
      return Optional.ofNullable(appended.entry().configuration());
    }
    return event instanceof Event.ConfigurationApplied applied
        ? Optional.of(applied.configuration())
        : Optional.empty();
  }

  private static ConformanceCheck createCheck(
      String name, boolean optional, String script, ExpectedEvent... expectedEvents) {
    return new ConformanceCheck(name, optional, script, List.of(expectedEvents));
  }

  /** Judges a run of this check. A missing claim usually causes a violation, so it comes first. */
  CheckResult judgeRun(RecordedRun run, ClaimLevel level) {
    String problem = run.getProblem();
    Violation violation = run.outcome().violation();
    if (violation != null && NODE_FAILURES.contains(violation.rule())) {
      return CheckResult.create(name, problem);
    }
    List<ExpectedEvent> required =
        expectedEvents.stream().filter(item -> level.includes(item.level())).toList();
    if (problem == null && required.isEmpty() && !expectedEvents.isEmpty()) {
      return new CheckResult(
          name, CheckResult.Status.UNCOVERED, "no event shows it at claim level " + level);
    }
    for (ExpectedEvent expected : required) {
      if (run.events().stream().map(RecordedRun.NodeEvent::event).noneMatch(expected.matcher())) {
        return optional && problem == null && expected.equals(required.get(0))
            ? new CheckResult(name, CheckResult.Status.UNCOVERED, expected.remedy())
            : CheckResult.create(
                name,
                expected.remedy()
                    + (problem == null ? "" : " (the run ended with: " + problem + ")"));
      }
    }
    return CheckResult.create(name, problem);
  }
}
