package io.crashpoint.explorer.plan;

import io.crashpoint.explorer.Feature;
import io.crashpoint.explorer.RunResult;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The violations that a probe showed, but no run has reported. A result holds one violation, so a
 * run leaves any other to a later run; a campaign that ends before that run is not a pass.
 */
final class DeferredViolations {
  private final Map<Long, String> seedsByHash = new LinkedHashMap<>();
  private final Set<Long> reportedHashes = new HashSet<>();

  void addResult(RunResult result) {
    if (result.violation() != null) {
      reportedHashes.add(Feature.createFinding(result.findingId()).hash());
    }
    for (long key : result.probedKeys()) {
      Feature deferred = Feature.parseKey(key, Feature.Kind.DEFERRED_VIOLATION);
      if (deferred != null) {
        seedsByHash.putIfAbsent(deferred.hash(), result.seed());
      }
      Feature repeated = Feature.parseKey(key, Feature.Kind.REPEATED_VIOLATION);
      if (repeated != null) {
        reportedHashes.add(repeated.hash());
      }
    }
  }

  void addViolations(DeferredViolations later) {
    later.seedsByHash.forEach(seedsByHash::putIfAbsent);
    reportedHashes.addAll(later.reportedHashes);
  }

  List<String> listShortfalls() {
    return seedsByHash.entrySet().stream()
        .filter(entry -> !reportedHashes.contains(entry.getKey()))
        .map(
            entry ->
                "a probe in the run of seed "
                    + entry.getValue()
                    + " showed a further violation, which no later run has reported")
        .distinct()
        .toList();
  }
}
