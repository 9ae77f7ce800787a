package io.crashpoint.simulator.liveness;

import static io.crashpoint.simulator.fake.FakeRuns.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.model.Verdict;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.fake.FakeRuns;
import io.crashpoint.simulator.fake.FakeTarget;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.target.Capability;
import io.crashpoint.target.ForwardingTarget;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.Target;
import io.crashpoint.target.TargetNode;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.ProtocolProfile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class LivenessCheckTest {
  private static final byte[] CHUNK = new byte[1_000_000];

  @Test
  void clusterWithoutALeaderIsAViolation() {
    RunOutcome outcome =
        runScript(
            "steps: [{wait: 1s}]",
            environment -> environment.getObserver().reportClaim(new Event.SteppedDown()));

    assertThat(outcome.verdict()).isEqualTo(Verdict.VIOLATION);
    assertThat(outcome.failureSite())
        .isEqualTo("the cluster saved no write: no node with the newest log campaigns");
  }

  @Test
  void livelockEndsTheWaitAsAStall() {
    RunOutcome outcome =
        runScript(
            "steps: [{wait: 1h}, {write: 1}]",
            environment -> {
              environment.getObserver().reportClaim(new Event.SteppedDown());
              rewriteFileForever(environment);
            });

    assertThat(outcome.failureSite()).startsWith("the cluster saved no write");
    assertThat(outcome.violation().message()).contains(ProgressWait.LIVELOCK_DETAIL);
    // One budget ends the first step, and 11 confirm the livelock.
    assertThat(outcome.statistics().getWork()).isBetween(48_000_000L, 52_000_000L);
  }

  @Test
  void scriptThatALivelockCutsShortIsInconclusive() {
    RunOutcome outcome =
        runScript("steps: [{wait: 1h}, {write: 1}]", LivenessCheckTest::rewriteFileForever);

    assertThat(outcome.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(outcome.message())
        .startsWith("step 1 ")
        .endsWith("a livelock exhausted the run's work budget");
  }

  @Test
  void livelockSkipsNoLaterStep() {
    RunOutcome outcome =
        runScript(
            "scripted_steps: 0\nsteps: [{wait: 1h}, {crash: A}]",
            LivenessCheckTest::rewriteFileForever);

    assertThat(outcome.statistics().getCrashCount()).isEqualTo(1);
  }

  @Test
  void livelockThatCutsManyGeneratedStepsShortIsInconclusive() {
    RunOutcome outcome =
        runScript(
            "scripted_steps: 0\nsteps: [" + "{wait: 1h}, ".repeat(10) + "settle]",
            LivenessCheckTest::rewriteFileForever);

    assertThat(outcome.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(outcome.message()).startsWith("livelocks repeatedly exhausted");
  }

  private static void rewriteFileForever(NodeEnvironment environment) {
    try {
      Files.write(environment.getDataDirectory().resolve("download"), CHUNK);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    environment.getProtocolExecutor().schedule(() -> rewriteFileForever(environment), 1);
  }

  @Test
  void nodeThatIsDownIsRestarted() {
    assertThat(runScript("steps: [{write: 1}, {crash: {nodes: A, downtime: 1h}}]").verdict())
        .isEqualTo(Verdict.PASS);
  }

  @Test
  void nonMemberThatNeverFinishesItsRecoveryIsAViolation() {
    Set<Integer> startedNodes = new HashSet<>();
    TargetNode hungNode =
        (TargetNode)
            Proxy.newProxyInstance(
                TargetNode.class.getClassLoader(),
                new Class<?>[] {TargetNode.class},
                (proxy, method, arguments) -> null);
    Target target =
        new Target() {
          @Override
          public ProtocolProfile getProtocolProfile() {
            return ProtocolProfile.JOINT_CONSENSUS;
          }

          @Override
          public TargetNode startNode(NodeEnvironment environment) throws IOException {
            return startedNodes.add(environment.getNodeId())
                ? new FakeTarget().startNode(environment)
                : hungNode;
          }
        };
    RunOutcome outcome =
        Simulation.runScenario(
            FakeRuns.TARGET.withTarget(target),
            FakeRuns.createScenario(
                "steps: [{change_voters: {to: [A, B], until: requested}}, {wait: 1s}, {crash: B}]"),
            RunListener.NONE);

    assertThat(outcome.violation().message()).startsWith("B stalled during recovery");
  }

  @Test
  void pauseDoesNotCountTowardsTheBound() {
    assertThat(runScript("steps: [{write: 1}, {pause: {nodes: A, duration: 10m}}]").verdict())
        .isEqualTo(Verdict.PASS);
  }

  @Test
  void requestThatNeverCompletesIsAViolation() {
    RunOutcome outcome =
        runScript(
            "steps: [{write: 1}]",
            environment ->
                environment.getObserver().reportRequest("read", new CompletableFuture<>()));

    assertThat(outcome.failureSite()).isEqualTo("the node did not complete a call of read");
  }

  @Test
  void ioErrorExemptsAStallUnlessTheTargetDeclaresProgress() {
    assertThat(runStallAfterIoError().verdict()).isEqualTo(Verdict.PASS);
    assertThat(runStallAfterIoError(Capability.PROGRESS_AFTER_IO_ERROR).failureSite())
        .isEqualTo("the node did not complete a call of export");
  }

  private static RunOutcome runStallAfterIoError(Capability... capabilities) {
    FakeTarget target =
        new FakeTarget(
            environment ->
                environment.getProtocolExecutor().schedule(() -> exportFile(environment), 500),
            capabilities);
    return Simulation.runScenario(
        FakeRuns.TARGET.withTarget(target),
        FakeRuns.createScenario(
            "steps: [{wait: 100ms}, {crash: {nodes: A, kind: eio, at_call: 1}}, {wait: 1s}]"),
        RunListener.NONE);
  }

  private static void exportFile(NodeEnvironment environment) {
    try {
      Files.writeString(environment.getDataDirectory().resolve("export"), "content");
    } catch (IOException exception) {
      environment.getObserver().reportRequest("export", new CompletableFuture<>());
    }
  }

  /** The burst reaches the spare, which is down. It gives each wait a timeout of over 1,000 s. */
  @Test
  void writesOfAWaitForARequestDoNotGrowWithTheOperations() {
    AtomicInteger writeCount = new AtomicInteger();
    RunOutcome outcome =
        Simulation.runScenario(
            FakeRuns.TARGET.withTarget(
                new FakeTarget(
                    environment ->
                        environment
                            .getObserver()
                            .reportRequest("read", new CompletableFuture<>()))),
            FakeRuns.createScenario(
                "disk: {latency: 10ms}\nscripted_steps: 0\nsteps: [{burst: {count: 6000, nodes: B}}, settle]"),
            new RunListener() {
              @Override
              public void onEvent(
                  long timeMicros, int node, int incarnation, long sequence, Event event) {
                writeCount.addAndGet(event instanceof Event.WriteAcknowledged ? 1 : 0);
              }
            });

    assertThat(outcome.failureSite()).isEqualTo("the node did not complete a call of read");
    assertThat(writeCount.get()).isBetween(500, 700);
  }

  /** One round of triggers makes about 600 writes. */
  @Test
  void writesOfAWaitContinueWhileTheyCompleteRequests() {
    Deque<CompletableFuture<Void>> requests = new ArrayDeque<>();
    FakeTarget target =
        new FakeTarget(
            environment -> {
              for (int index = 0; index < 1_000; index++) {
                requests.add(new CompletableFuture<>());
                environment.getObserver().reportRequest("read", requests.getLast());
              }
            });
    RunOutcome outcome =
        Simulation.runScenario(
            FakeRuns.TARGET.withTarget(target),
            FakeRuns.createScenario("steps: [settle]"),
            new RunListener() {
              @Override
              public void onEvent(
                  long timeMicros, int node, int incarnation, long sequence, Event event) {
                if (event instanceof Event.WriteAcknowledged && !requests.isEmpty()) {
                  requests.removeLast().complete(null);
                }
              }
            });

    assertThat(outcome.verdict()).isEqualTo(Verdict.PASS);
  }

  @Test
  void requestMayFailLate() {
    CompletableFuture<Void> request = new CompletableFuture<>();
    RunOutcome outcome =
        runScript(
            "steps: [{write: 1}]",
            environment -> {
              environment.getObserver().reportRequest("read", request);
              environment.getProtocolExecutor().schedule(() -> request.cancel(false), 30_000);
            });

    assertThat(outcome.verdict()).isEqualTo(Verdict.PASS);
    assertThat(request).isDone();
  }

  /**
   * After 1,000 writes, a snapshot request blocks writes for 57,000 messages, of which the last
   * 7,000 are throttled.
   */
  @Test
  void delayOfAThrottleIsNoStall() {
    Message message = new Message(Message.Kind.OTHER, 0, 0, 0, false);
    AtomicInteger remainingMessageCount = new AtomicInteger();
    Target target =
        new ForwardingTarget(new FakeTarget()) {
          @Override
          public TargetNode startNode(NodeEnvironment environment) throws IOException {
            TargetNode node = super.startNode(environment);
            InvocationHandler handler =
                (proxy, method, arguments) -> {
                  if (method.getName().equals("requestSnapshot")) {
                    remainingMessageCount.set(57_000);
                  }
                  if (remainingMessageCount.get() == 0) {
                    return method.invoke(node, arguments);
                  }
                  if (!method.getName().equals("proposeCommand")) {
                    remainingMessageCount.decrementAndGet();
                    environment.sendMessage(0, "", message);
                  }
                  return null;
                };
            return (TargetNode)
                Proxy.newProxyInstance(
                    TargetNode.class.getClassLoader(), new Class<?>[] {TargetNode.class}, handler);
          }
        };

    RunOutcome outcome =
        Simulation.runScenario(
            FakeRuns.TARGET.withTarget(target),
            FakeRuns.createScenario(
                "network: {delay: 50us}\nsteps: [{write: 1000}, {snapshot: {nodes: A, wait: false}}]"),
            RunListener.NONE);

    assertThat(outcome.verdict()).as(outcome.message()).isEqualTo(Verdict.PASS);
  }

  @Test
  void scriptedSteadyStateCheckNeedsItsCapability() {
    assertThat(runScript("steps: [{write: 1}, check_steady_state]").message())
        .endsWith("the target does not declare STEADY_STATE");
  }
}
