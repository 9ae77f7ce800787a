package io.crashpoint.campaign.finding;

import io.crashpoint.model.Violation;
import io.crashpoint.scenario.config.CampaignConfig;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The violation that a hand-written script may show with another timing.
 *
 * @param message the text of the script's comment {@code # Expected: TEXT}, which the violation's
 *     message must contain; empty if it has none, and any violation counts
 */
record ScriptExpectation(String message) {
  static final ScriptExpectation ANY_VIOLATION = new ScriptExpectation("");

  private static final Pattern COMMENT = Pattern.compile("(?m)^# Expected: (.*\\S)");

  /**
   * Returns nothing for a finding file, and for a file that pins its timing with {@code
   * scenario_seed} and expects no violation.
   */
  static Optional<ScriptExpectation> readExpectation(CampaignConfig config) {
    if (!config.finding().isEmpty()) {
      return Optional.empty();
    }
    Matcher comment = COMMENT.matcher(config.text());
    if (comment.find()) {
      return Optional.of(new ScriptExpectation(comment.group(1).strip()));
    }
    return config.profiles().get(0).scenarioSeed() == null
        ? Optional.of(ANY_VIOLATION)
        : Optional.empty();
  }

  /** Terms and indexes depend on the timing, so any number matches any other. */
  boolean isMetBy(Violation violation) {
    return violation.message().replaceAll("\\d+", "0").contains(message.replaceAll("\\d+", "0"));
  }
}
