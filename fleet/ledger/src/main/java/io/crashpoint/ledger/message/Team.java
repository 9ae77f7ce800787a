package io.crashpoint.ledger.message;

/**
 * The owner of campaigns and tokens.
 *
 * @param sharePercent of the fleet's threads; its campaigns get more only if no other can use them
 * @param maxPriority the highest priority that it may submit
 */
public record Team(String name, int sharePercent, int maxPriority) {
  /** The holder of the submitter token. */
  public static final Team OPERATOR = new Team("operator", 100, Integer.MAX_VALUE);

  public static final int DEFAULT_SHARE_PERCENT = 25;

  /** That of a merge check. */
  public static final int DEFAULT_MAX_PRIORITY = 1;

  public Team {
    if (!name.matches("[a-z0-9][a-z0-9._-]{0,39}")) {
      throw new IllegalArgumentException(
          "a team's name must have 1 to 40 lower-case letters, digits, '.', '_' or '-', and start with a letter or digit");
    }
    if (sharePercent < 1 || sharePercent > 100) {
      throw new IllegalArgumentException("a team's share must be 1% to 100%, not " + sharePercent);
    }
    if (maxPriority < DEFAULT_MAX_PRIORITY) {
      throw new IllegalArgumentException(
          "a team's highest priority must be at least 1, that of a merge check, not "
              + maxPriority);
    }
  }

  public String describeLimits() {
    return "team %s has a share of %s%% and a highest priority of %s"
        .formatted(name, sharePercent, maxPriority);
  }
}
