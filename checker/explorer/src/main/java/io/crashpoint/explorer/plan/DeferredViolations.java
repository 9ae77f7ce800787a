package io.crashpoint.explorer.plan;

import io.crashpoint.explorer.Feature;
import io.crashpoint.explorer.RunResult;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The violations that a probe showed, but no run of the cluster has repeated; a campaign that ends
 * with one is not a pass. Different bugs share a symptom, so only a repeated violation with the
 * same symptom and crash context clears one. Ledgers store the fields by name.
 */
final class DeferredViolations {
  private final Map<Long, String> seedsByHash = new LinkedHashMap<>();
  private final Set<Long> reportedHashes = new HashSet<>();

  void addResult(RunResult result) {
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
