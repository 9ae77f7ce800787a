package io.crashpoint.explorer.plan;

import io.crashpoint.explorer.RecoveryAnswer;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.RunTask;
import io.crashpoint.model.Verdict;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.Option;
import io.crashpoint.scenario.setting.Nodes;
import io.crashpoint.scenario.step.CallAddress;
import io.crashpoint.scenario.step.Phase;
import io.crashpoint.trace.NodeSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** The rows of a sweep, and the nodes that it names but never crashed. */
final class SweepTotals {
  /** By profile name and address. */
  private final Map<String, SweepRow> rows = new LinkedHashMap<>();

  /** The profiles whose run without a crash passed, and so has listed all its crash points. */
  private final Set<Integer> listedProfileIndexes = new TreeSet<>();

  void addResult(CampaignConfig config, RunTask task, RunResult result) {
    int profileIndex = task.schedule().profileIndex();
    if (!task.schedule().faults().isEmpty()) {
      CallAddress address = task.schedule().faults().get(0).address();
      addRow(SweepRow.create(config.profiles().get(profileIndex).name(), address, result));
    } else if (result.verdict() == Verdict.PASS) {
      listedProfileIndexes.add(profileIndex);
    }
  }

  void addTotals(SweepTotals later) {
    later.rows.values().forEach(this::addRow);
    listedProfileIndexes.addAll(later.listedProfileIndexes);
  }

  private void addRow(SweepRow row) {
    rows.merge(row.profile() + " " + row.address(), row, SweepRow::mergeRow);
  }

  /** Returns the rows in the order of their first runs: by timing, profile and storage call. */
  List<SweepRow> listRows() {
    return List.copyOf(rows.values());
  }

  /**
   * Returns a message for each profile and named node that has no row. The sweep must be finished.
   */
  List<String> listShortfalls(CampaignConfig config) {
    List<String> shortfalls = new ArrayList<>();
    for (int profileIndex = 0; profileIndex < config.profiles().size(); profileIndex++) {
      String profile = "profile '" + config.profiles().get(profileIndex).name() + "'";
      List<CallAddress> addresses = listAddresses(config.profiles().get(profileIndex).name());
      List<String> missingNodes = listMissingNodes(config.getSweepNodes(), addresses);
      if (!listedProfileIndexes.contains(profileIndex)) {
        shortfalls.add(
            "the sweep of "
                + profile
                + " is incomplete, since its run without a crash did not pass");
      } else if (addresses.isEmpty() || !missingNodes.isEmpty()) {
        shortfalls.add(
            "the sweep "
                + (config.getLong(Option.SWEEP_SAMPLE_PERCENT) < 100 ? "sampled" : "found")
                + " no crash point in "
                + profile
                + (missingNodes.isEmpty() ? "" : " for " + String.join(" or ", missingNodes)));
      }
    }
    describeReplacedDisk(RecoveryAnswer.DISK_REPLACED, "does not recover correctly from", config)
        .ifPresent(shortfalls::add);
    describeReplacedDisk(
            RecoveryAnswer.WORKLOAD_UNCHECKED, "cannot check its workload state after", config)
        .ifPresent(shortfalls::add);
    // An exempted refusal to start decides a crash point only if its node and phase were checked.
    List<String> checkedNodes =
        rows.values().stream()
            .filter(row -> !row.histories().isEmpty() || row.violationCount() > 0)
            .map(SweepTotals::formatNodeKey)
            .distinct()
            .toList();
    List<SweepRow> uncheckedRows =
        rows.values().stream()
            .filter(row -> row.violationCount() == 0)
            .filter(
                row -> row.configurations().isEmpty() || !checkedNodes.contains(formatNodeKey(row)))
            .toList();
    if (!uncheckedRows.isEmpty()) {
      CallAddress first = uncheckedRows.get(0).address();
      shortfalls.add(
          "%s of the sweep's crash points had neither a recovery nor a violation, the first on node %s at %s"
              .formatted(
                  uncheckedRows.size(), NodeSet.formatNode(first.node()), first.formatCall()));
    }
    return shortfalls;
  }

  /** Describes the first row that has {@code answer}. */
  private Optional<String> describeReplacedDisk(
      RecoveryAnswer answer, String problem, CampaignConfig config) {
    return rows.values().stream()
        .filter(row -> row.configurations().contains(answer.configuration()))
        .map(SweepRow::address)
        .findFirst()
        .map(
            address ->
                "node %s alone %s a crash at %s%s, but a step replaces that disk before the node has recovered; put a wait before the step"
                    .formatted(
                        NodeSet.formatNode(address.node()),
                        problem,
                        address.formatCall(),
                        config.isEnabled(Option.SWEEP_RECOVERY) ? " or a second crash" : ""));
  }

  private List<CallAddress> listAddresses(String profile) {
    return rows.values().stream()
        .filter(row -> row.profile().equals(profile))
        .map(SweepRow::address)
        .toList();
  }

  private List<String> listMissingNodes(Nodes nodes, List<CallAddress> addresses) {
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

  private static String formatNodeKey(SweepRow row) {
    return row.address().node() + " " + row.address().phase() + " " + row.profile();
  }
}
