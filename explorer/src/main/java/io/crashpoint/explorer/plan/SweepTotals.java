package io.crashpoint.explorer.plan;

import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.RunTask;
import io.crashpoint.model.Verdict;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.Option;
import io.crashpoint.scenario.step.CallAddress;
import io.crashpoint.scenario.step.Nodes;
import io.crashpoint.scenario.step.Phase;
import io.crashpoint.trace.NodeSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** The rows of a sweep, and the nodes that it names but never crashed. */
final class SweepTotals {
  private record RowKey(int profileIndex, CallAddress address) {}

  private final CampaignConfig config;
  private final Map<RowKey, SweepRow> rows = new LinkedHashMap<>();

  /** The profiles whose run without a crash passed, and so has listed all its crash points. */
  private final Set<Integer> listedProfileIndexes = new TreeSet<>();

  SweepTotals(CampaignConfig config) {
    this.config = config;
  }

  void addResult(RunTask task, RunResult result) {
    int profileIndex = task.schedule().profileIndex();
    if (!task.schedule().faults().isEmpty()) {
      CallAddress address = task.schedule().faults().get(0).address();
      rows.merge(
          new RowKey(profileIndex, address),
          SweepRow.create(config.profiles().get(profileIndex).name(), address, result),
          SweepRow::mergeRow);
    } else if (result.verdict() == Verdict.PASS) {
      listedProfileIndexes.add(profileIndex);
    }
  }

  /** Returns the rows by profile, each in the order of its storage calls. */
  List<SweepRow> listRows() {
    return rows.entrySet().stream()
        .sorted(Comparator.comparingInt(entry -> entry.getKey().profileIndex()))
        .map(Map.Entry::getValue)
        .toList();
  }

  /**
   * Returns a message for each profile and named node that has no row. The sweep must be finished.
   */
  List<String> listGaps() {
    List<String> gaps = new ArrayList<>();
    for (int profileIndex = 0; profileIndex < config.profiles().size(); profileIndex++) {
      String profile = "profile '" + config.profiles().get(profileIndex).name() + "'";
      List<CallAddress> addresses = listAddresses(profileIndex);
      List<String> missingNodes = listMissingNodes(addresses);
      if (!listedProfileIndexes.contains(profileIndex)) {
        gaps.add(
            "the sweep of "
                + profile
                + " is incomplete, since its run without a crash did not pass");
      } else if (addresses.isEmpty() || !missingNodes.isEmpty()) {
        gaps.add(
            "the sweep "
                + (config.getLong(Option.SWEEP_SAMPLE_PERCENT) < 100 ? "sampled" : "found")
                + " no crash point in "
                + profile
                + (missingNodes.isEmpty() ? "" : " for " + String.join(" or ", missingNodes)));
      }
    }
    return gaps;
  }

  private List<CallAddress> listAddresses(int profileIndex) {
    return rows.keySet().stream()
        .filter(key -> key.profileIndex() == profileIndex)
        .map(RowKey::address)
        .toList();
  }

  private List<String> listMissingNodes(List<CallAddress> addresses) {
    Nodes nodes = config.getSweepNodes();
    List<String> missing = new ArrayList<>();
    for (int node : NodeSet.toArray(nodes.named())) {
      if (addresses.stream().noneMatch(address -> address.node() == node)) {
        missing.add("node " + NodeSet.formatNode(node));
      }
    }
    if (nodes.leader()
        && addresses.stream().noneMatch(address -> address.phase() == Phase.LEADER)) {
      missing.add("the leader");
    }
    return missing;
  }
}
