package io.crashpoint.simulator.node;

import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.sandbox.Workloads;
import io.crashpoint.scenario.setting.TrafficSettings;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.application.WorkloadProblem;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Why an incarnation failed.
 *
 * @param site the exception's class and the library method that threw it, which groups findings
 * @param stack that of the root exception; empty without one
 * @param messages those of the exception and of all that it wraps, with the word "IOException" for
 *     each such exception; empty without one
 */
public record FailureCause(
    String reason, String site, List<StackTraceElement> stack, String messages) {
  /** The message of the exception that is injected into a state machine. */
  public static final String STATE_MACHINE_ERROR = "injected failure of the state machine";

  /** Starts the site of a loop that repeats its state. */
  public static final String ENDLESS_LOOP_PREFIX = "endless loop in ";

  private static final Pattern LAMBDA_NAME = Pattern.compile("^lambda\\$(.*)\\$[0-9]+$");

  public FailureCause(String reason, String site) {
    this(reason, site, List.of(), "");
  }

  public FailureCause {
    reason = ExceptionText.sanitizeText(reason);
    site = ExceptionText.sanitizeText(site);
  }

  /** The site names a workload that the scenario selects, since each belongs to another team. */
  public static FailureCause create(
      WorkloadProblem problem, LoadedTarget target, Scenario scenario) {
    String name = scenario.settings().getValue(TrafficSettings.WORKLOAD);
    String site = problem.site() + (name.equals(Workloads.DEFAULT_NAME) ? "" : " in " + name);
    AssertionError error = problem.error();
    if (error == null) {
      return new FailureCause(problem.reason(), site);
    }
    FailureCause thrown = FailureClassifier.describeException(error, target);
    return new FailureCause(
        problem.reason() + ": " + thrown.reason, site + ": " + thrown.site, thrown.stack, "");
  }

  /** Returns this failure with the site and stack of the earlier {@code cause}. */
  FailureCause addExplanation(String relation, FailureCause cause) {
    return new FailureCause(
        reason + "; " + relation + " " + cause.reason,
        "earlier " + cause.site,
        cause.stack,
        messages + cause.messages);
  }

  /** Returns this stall with the site "PROBLEM: MECHANISM", and the stack of {@code mechanism}. */
  FailureCause addMechanism(String prefix, FailureCause mechanism) {
    return new FailureCause(
        reason + "; " + prefix + mechanism.reason,
        site + ": " + prefix + mechanism.site,
        mechanism.stack,
        "");
  }

  /** Returns a frame such as "Log.append(Log.java:12)". */
  public static String formatFrame(StackTraceElement frame) {
    return formatMethod(frame) + "(" + frame.getFileName() + ":" + frame.getLineNumber() + ")";
  }

  /** Returns the method of a result of {@link #formatFrame}. */
  static String formatMethod(String frame) {
    return frame.replaceAll("lambda\\$(.*)\\$[0-9]+\\(", "$1(").replaceAll("\\(.*", "");
  }

  static String formatMethod(StackTraceElement frame) {
    String method = LAMBDA_NAME.matcher(frame.getMethodName()).replaceAll("$1");
    return frame.getClassName().substring(frame.getClassName().lastIndexOf('.') + 1) + "." + method;
  }
}
