package io.crashpoint.report;

import java.util.List;
import java.util.SortedMap;

/** The comparison of a campaign's findings with the build {@code oldBuildId}. */
public record GateReport(String oldBuildId, SortedMap<String, FindingOrigin> originsById) {
  /** Accompanies every report with a pre-existing finding. */
  public static final String WARNING =
      "A new bug can hide behind the signature of a pre-existing finding, and an old bug may have become more frequent.";

  public FindingOrigin getOrigin(String findingId) {
    return originsById.getOrDefault(
        findingId, new FindingOrigin(FindingStatus.UNDECIDED, "it was not compared"));
  }

  /** Returns the check that fails if a finding is undecided. */
  public Check createCheck() {
    List<String> undecidedIds =
        originsById.keySet().stream()
            .filter(id -> getOrigin(id).status() == FindingStatus.UNDECIDED)
            .toList();
    return Check.createRequirement(
        "comparison",
        undecidedIds.isEmpty(),
        undecidedIds.isEmpty()
            ? "no finding is undecided against the old build " + oldBuildId
            : "the old build %s may or may not have %s"
                .formatted(oldBuildId, String.join(", ", undecidedIds)));
  }
}
