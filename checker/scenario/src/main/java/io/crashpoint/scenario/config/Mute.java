package io.crashpoint.scenario.config;

import java.time.LocalDate;

/**
 * Marks findings as known, through the day {@code until} in UTC. It changes no run.
 *
 * @param value an id, or a whole signature in which each "*" stands for any text
 */
public record Mute(Key key, String value, String reason, LocalDate until) {
  /** The property of a finding that {@code value} is compared with. */
  public enum Key {
    ID,
    SIGNATURE
  }

  public boolean isActive(LocalDate today) {
    return !today.isAfter(until);
  }

  /**
   * A mute that names a node in a file role matches the finding of all nodes. That of a bug also
   * matches the same bug with an earlier build, but not the reverse.
   */
  public boolean matchesFinding(String id, String signature) {
    String plain = Signatures.removeEarlierBuildSuffix(signature);
    return matchesExactly(id, signature)
        || (!plain.equals(signature) && matchesFinding(Signatures.computeId(plain), plain))
        || Signatures.streamNodeSignatures(signature)
            .anyMatch(stored -> matchesExactly(Signatures.computeId(stored), stored));
  }

  private boolean matchesExactly(String id, String signature) {
    return key == Key.ID ? value.equals(id) : matchesPattern(value, signature);
  }

  static boolean matchesPattern(String pattern, String signature) {
    String[] parts = pattern.split("\\*", -1);
    if (parts.length == 1 || !signature.startsWith(parts[0])) {
      return pattern.equals(signature);
    }
    int offset = 0;
    for (int index = 0; index < parts.length - 1; index++) {
      offset = signature.indexOf(parts[index], offset);
      if (offset < 0) {
        return false;
      }
      offset += parts[index].length();
    }
    return signature.substring(offset).endsWith(parts[parts.length - 1]);
  }
}
