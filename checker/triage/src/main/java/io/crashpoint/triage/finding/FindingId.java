package io.crashpoint.triage.finding;

import io.crashpoint.model.Violation;
import io.crashpoint.scenario.config.ConfigException;
import io.crashpoint.scenario.config.Mute;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.trace.Digests;
import java.util.HexFormat;

/**
 * Computes ids. That of a finding is the hash of its {@link Cause#signature}. That of a symptom
 * names only a rule and the way in which it was broken, and is shorter.
 */
public final class FindingId {
  private static final int SYMPTOM_DIGIT_COUNT = 6;

  /** The findings of release 0.1.0 have 6 digits, and those of 0.2.0 have 12. */
  private static final int FINDING_DIGIT_COUNT = 10;

  private FindingId() {}

  /** Returns the id of the finding with {@code signature}: its first word, and its hash. */
  public static String hashSignature(String signature) {
    long hash = signature.chars().asLongStream().reduce(0, Digests::combine);
    return signature.split("[ :]", 2)[0] + "-" + formatHash(hash, FINDING_DIGIT_COUNT);
  }

  private static String formatHash(long hash, int digitCount) {
    return HexFormat.of().toHexDigits(hash).substring(0, digitCount);
  }

  /**
   * Returns the id of {@code violation}; {@code failureSite} is that of a node's failure, or empty.
   */
  public static String compute(Violation violation, String failureSite) {
    long hash = Digests.combine(violation.cause().hashCode(), failureSite.hashCode());
    return violation.rule().getId() + "-" + formatHash(hash, SYMPTOM_DIGIT_COUNT);
  }

  /** Returns the id of the violation in {@code outcome}, or an empty string. */
  public static String compute(RunOutcome outcome) {
    return outcome.violation() == null ? "" : compute(outcome.violation(), outcome.failureSite());
  }

  /** Returns whether {@code id} has the format of {@link #hashSignature}. */
  public static boolean isSignatureId(String id) {
    return id.matches("[a-z-]+-[0-9a-f]{" + FINDING_DIGIT_COUNT + "}");
  }

  /** Throws {@link ConfigException} if {@code mute} has an id of an earlier release. */
  public static void checkMute(Mute mute) {
    if (mute.key() == Mute.Key.ID && mute.value().matches("[a-z-]+-([0-9a-f]{6}){1,2}")) {
      throw new ConfigException(
          "muted: "
              + mute.value()
              + " is the id of a symptom, or of a finding of release 0.2.0 or 0.1.0. To upgrade, run the"
              + " campaign without this entry, and paste the mute that the report prints for the finding");
    }
  }
}
