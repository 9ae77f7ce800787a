package io.crashpoint.explorer.verification;

import io.crashpoint.target.Capability;
import io.crashpoint.trace.ClaimLevel;
import io.crashpoint.trace.Event;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** The conformance checks of a target with clients. */
final class ClientChecks {
  private static final String TRAFFIC = "traffic: {client_processes: true}\nsteps: [{write: 200}]";

  private ClientChecks() {}

  /** Returns the checks of the client's operations, which apply at every claim level. */
  static List<ConformanceCheck> listOperationChecks() {
    return List.of(
        createCheck(
            "client reads",
            false,
            TRAFFIC,
            expectSuccess(request -> request.kind() == Event.OperationKind.READ),
            "no TargetClient.readKey succeeded"),
        createCheck(
            "client deletes",
            true,
            TRAFFIC,
            expectSuccess(
                request ->
                    request.kind() == Event.OperationKind.WRITE && request.value().isEmpty()),
            "no TargetClient.deleteKey succeeded"),
        createCheck(
            "client compare-and-set",
            true,
            TRAFFIC,
            expectSuccess(request -> request.kind() == Event.OperationKind.COMPARE_AND_SET),
            "no TargetClient.compareAndExchange succeeded, so a repeated write rarely shows"));
  }

  /** Returns the checks of a server at {@link ClaimLevel#CLIENTS} with {@code capabilities}. */
  static List<ConformanceCheck> listServerChecks(Set<Capability> capabilities) {
    List<ConformanceCheck> checks = new ArrayList<>();
    checks.add(
        createCheck(
            "restart",
            false,
            "steps: [{write: 20}, {crash: {nodes: all, kind: process-kill}}, {restart: all}]",
            Event.Recovered.class::isInstance,
            "ServerTarget.startServer did not return"));
    if (capabilities.contains(Capability.CLIENT_VOTER_CHANGES)) {
      checks.add(
          createCheck(
              "voter change",
              false,
              "steps: [{write: 5}, {change_voters: {to: [A, B, D]}}]",
              Event.VoterChangeAcknowledged.class::isInstance,
              "implement TargetClient.changeVoters, or do not declare CLIENT_VOTER_CHANGES"));
    }
    if (capabilities.contains(Capability.CLEAN_STOP)) {
      checks.add(
          createCheck(
              "clean stop",
              false,
              "steps: [{write: 5}, {stop: B}]",
              Event.Crashed.class::isInstance,
              "closing the result of startServer must stop it, or do not declare CLEAN_STOP"));
    }
    return checks;
  }

  /** Returns a matcher of the success of a request that {@code filter} has accepted earlier. */
  private static Predicate<Event> expectSuccess(Predicate<Event.OperationStarted> filter) {
    Set<Long> callIds = new HashSet<>();
    return event -> {
      if (event instanceof Event.OperationStarted request && filter.test(request)) {
        callIds.add(request.callId());
      }
      return event instanceof Event.OperationEnded response
          && response.result() == Event.OperationResult.SUCCEEDED
          && callIds.contains(response.callId());
    };
  }

  private static ConformanceCheck createCheck(
      String name, boolean optional, String script, Predicate<Event> matcher, String remedy) {
    return new ConformanceCheck(
        name, optional, script, List.of(new ExpectedEvent(matcher, remedy, ClaimLevel.CLIENTS)));
  }
}
