package io.crashpoint.simulator.step;

import io.crashpoint.scenario.step.Script;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.simulator.cluster.Cluster;
import io.crashpoint.simulator.cluster.ConsensusGroup;
import io.crashpoint.simulator.run.RunContext;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Retries the scripted steps of a run, and records the first that does not complete. */
final class ScriptMonitor {
  /** One attempt at a step. */
  interface Attempt {
    /** Returns why the step is incomplete, or null if it is complete. */
    @Nullable String run();
  }

  private static final int MAX_ATTEMPT_COUNT = 20;

  /** Long enough for an election, and for the new leader's first entry to reach every node. */
  private static final int RETRY_DELAY_ELECTION_TIMEOUTS = 3;

  private final RunContext context;

  private final Cluster cluster;
  private final Script script;
  private boolean retrying;
  private boolean retriesExhausted;
  private @Nullable String lastCause;
  private @Nullable String firstIncompleteStep;

  ScriptMonitor(RunContext context, ConsensusGroup group) {
    this.context = context;

    cluster = group.getCluster();
    script = context.scenario().script();
  }

  /** Returns whether {@code step} is the script's own, and not one that a fill step runs. */
  boolean isScripted(Step step, int stepIndex) {
    return stepIndex < script.stepCount()
        && Objects.equals(context.scenario().steps().get(stepIndex), step);
  }

  void startStep(Step step, int stepIndex) {
    // A search marks fault steps as optional, and that must not change the trace.
    retrying = isScripted(step, stepIndex) && (step instanceof Step.Injecting || !step.optional());
  }

  /** Returns whether the current step is scripted and may wait longer than a generated one. */
  boolean isRetrying() {
    return retrying;
  }

  /**
   * Runs {@code attempt}, and repeats it if the current step is scripted. Only one step of a run
   * uses up its attempts, which bounds the cost of a script that cannot go on.
   */
  @Nullable String runAttempts(Attempt attempt) {
    if (!retrying || retriesExhausted) {
      return attempt.run();
    }
    retriesExhausted =
        !context.confirmAttempt(
            () -> {
              lastCause = retryAttempt(attempt);
              return lastCause == null;
            });
    return lastCause;
  }

  private @Nullable String retryAttempt(Attempt attempt) {
    String cause = attempt.run();
    for (int count = 1; cause != null; count++) {
      if (count == MAX_ATTEMPT_COUNT || context.queue().isHalted()) {
        return cause + ", after " + count + " attempts";
      }
      context.queue().advanceTime(context.getElectionTimeouts(RETRY_DELAY_ELECTION_TIMEOUTS));
      cause = attempt.run();
    }
    return cause;
  }

  /** Records that {@code step} did not complete, unless it need not or an earlier one did not. */
  void recordIncompleteStep(Step step, int stepIndex, String cause) {
    if (script.strict()
        && isScripted(step, stepIndex)
        && !step.optional()
        && firstIncompleteStep == null
        && !cluster.getFaultInjector().hasSkippedStep()
        && !cluster.exemptStallByDamage()) {
      firstIncompleteStep =
          "step " + (stepIndex + 1) + " (" + step.format() + ") did not complete: " + cause;
    }
  }

  @Nullable String getFirstIncompleteStep() {
    return firstIncompleteStep;
  }
}
