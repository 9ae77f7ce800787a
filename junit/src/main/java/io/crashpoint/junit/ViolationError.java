package io.crashpoint.junit;

import io.crashpoint.model.Violation;
import java.nio.file.Path;

/** The library broke a rule. */
public final class ViolationError extends AssertionError {
  private static final long serialVersionUID = 1;

  private final transient Violation violation;
  private final transient Path findingFile;

  ViolationError(Violation violation, Path findingFile) {
    super(
        violation.rule().getId()
            + ": "
            + violation.message()
            + "\nreplay it with replayFinding: "
            + findingFile);
    this.violation = violation;
    this.findingFile = findingFile;
  }

  public Violation getViolation() {
    return violation;
  }

  /** Returns the self-contained file that replays the violation. */
  public Path getFindingFile() {
    return findingFile;
  }
}
