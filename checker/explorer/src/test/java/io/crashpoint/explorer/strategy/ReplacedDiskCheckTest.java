package io.crashpoint.explorer.strategy;

import static io.crashpoint.explorer.TestTargets.CORRECT;
import static io.crashpoint.explorer.TestTargets.createExecutor;
import static io.crashpoint.explorer.TestTargets.executeFirstRun;
import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.explorer.CorpusCandidate;
import io.crashpoint.explorer.RecoveryAnswer;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.RunTask;
import io.crashpoint.explorer.SearchState;
import io.crashpoint.explorer.execution.RunExecutor;
import io.crashpoint.model.Answer;
import io.crashpoint.model.Verdict;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.target.ForwardingTarget;
import io.crashpoint.target.GroupHost;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.NodeObserver;
import io.crashpoint.trace.RecoveredState;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A step replaces the disk of a host of two groups before the host restarts. */
class ReplacedDiskCheckTest {
  private static final String CONFIG =
      """
      sweep: {nodes: B, phase: follower}
      cluster: {groups: 2}
      steps: [{select_groups: all}, {elect: A}, {write: 2}, {wait: 1s}, {select_groups: 0},
        {burst: {count: 1, nodes: A}}, {wait: 10ms}, {lose_disk: B}]
      """;

  @Test
  void correctHostHasCorrectAnswers() {
    RecoveryAnswer answer = runLastCrash(CORRECT);

    assertThat(answer.data()).isEqualTo(Answer.CORRECT);
    assertThat(answer.voters()).isEqualTo(Answer.CORRECT);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void wrongStateOfAnyGroupIsNoPass(int groupNumber) {
    LoadedTarget target =
        CORRECT.withTarget(
            new ForwardingTarget(CORRECT.getTarget()) {
              @Override
              public GroupHost startHost(GroupHost.Environment environment) throws IOException {
                return super.startHost(
                    createProxy(
                        GroupHost.Environment.class,
                        (proxy, method, arguments) -> {
                          Object result = method.invoke(environment, arguments);
                          return result instanceof NodeEnvironment replica
                                  && arguments[0].equals(groupNumber)
                              ? hideRecoveredEntries(replica)
                              : result;
                        }));
              }
            });

    assertThat(runLastCrash(target)).isEqualTo(RecoveryAnswer.DISK_REPLACED);
  }

  /** Returns the answer for the last crash before the step that replaces the disk. */
  private static RecoveryAnswer runLastCrash(LoadedTarget target) {
    RunExecutor executor = createExecutor(target, CONFIG);
    List<CorpusCandidate> crashes =
        executeFirstRun(executor).corpusCandidates().stream()
            .filter(candidate -> candidate.fault().address().incarnation() == 1)
            .toList();
    CorpusCandidate last = crashes.get(crashes.size() - 1);
    Schedule schedule = Schedule.createFresh(0, 1).withFault(last.fault(), null);

    RunResult result = executor.executeRun(new RunTask(1, schedule, 1), new SearchState());

    assertThat(result.verdict()).as(result.message()).isEqualTo(Verdict.PASS);
    return result.recovery();
  }

  /** The replica reports an empty state for a log that has entries. */
  private static NodeEnvironment hideRecoveredEntries(NodeEnvironment replica) {
    NodeObserver observer =
        createProxy(
            NodeObserver.class,
            (proxy, method, arguments) ->
                arguments[0] instanceof RecoveredState state && !state.entries().isEmpty()
                    ? method.invoke(replica.getObserver(), RecoveredState.UNREPORTED)
                    : method.invoke(replica.getObserver(), arguments));
    return createProxy(
        NodeEnvironment.class,
        (proxy, method, arguments) ->
            method.getName().equals("getObserver") ? observer : method.invoke(replica, arguments));
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
