package io.crashpoint.explorer.verification;

import io.crashpoint.scenario.setting.ValueType;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The result of one check of an adapter.
 *
 * @param detail what is missing or wrong, and what to change; empty if the check passed
 */
public record CheckResult(String name, Status status, String detail) {
  /** How a check ended. */
  public enum Status {
    PASSED,
    /** An optional feature never appeared, so no campaign tests it. */
    UNCOVERED,
    /** The target's profile turns some rules off. */
    OFF,
    /** The adapter does not declare something optional, so no campaign uses it. */
    UNUSED,
    FAILED
  }

  static CheckResult create(String name, @Nullable String problem) {
    return problem == null
        ? new CheckResult(name, Status.PASSED, "")
        : new CheckResult(name, Status.FAILED, problem);
  }

  public boolean isFailed() {
    return status == Status.FAILED;
  }

  @Override
  public String toString() {
    return String.format(Locale.ROOT, "%-9s %s", ValueType.formatName(status), name)
        + (detail.isEmpty() ? "" : ": " + detail);
  }
}
