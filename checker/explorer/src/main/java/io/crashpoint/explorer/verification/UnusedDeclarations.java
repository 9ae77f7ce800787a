package io.crashpoint.explorer.verification;

import io.crashpoint.target.Capability;
import io.crashpoint.target.NodeSettings;
import io.crashpoint.target.SizeLimits;
import io.crashpoint.target.Target;
import io.crashpoint.trace.ClaimLevel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Lists the optional parts of the adapter API that a target leaves at their defaults. */
final class UnusedDeclarations {
  private UnusedDeclarations() {}

  /** {@code settings} are the target's defaults. */
  static List<CheckResult> listUnused(Target target, NodeSettings settings) {
    List<CheckResult> results = new ArrayList<>();
    ClaimLevel level = target.getProtocolProfile().claimLevel();
    addResult(
        results,
        "capabilities",
        Arrays.stream(Capability.values())
            .filter(capability -> capability.isUsableAt(level))
            .filter(capability -> !target.getCapabilities().contains(capability))
            .map(Capability::name));
    addResult(
        results,
        "methods of Target",
        Stream.of(
                Map.entry("getSettingChoices", target.getSettingChoices().isEmpty()),
                Map.entry("getChangeableSettings", target.getChangeableSettings().isEmpty()),
                Map.entry("getSizeLimits", target.getSizeLimits().equals(SizeLimits.UNDECLARED)),
                Map.entry("getPayloadCodec", target.getPayloadCodec() == null),
                Map.entry("getBackupTools", target.getBackupTools() == null),
                Map.entry("getLogRetention", target.getLogRetention(settings) == null),
                Map.entry("getFileLimits", target.getFileLimits(settings).isEmpty()),
                Map.entry(
                    "toleratesPartialPartitions", !target.toleratesPartialPartitions(settings)),
                Map.entry("hasRequestTimeouts", !target.hasRequestTimeouts(settings)))
            .filter(Map.Entry::getValue)
            .filter(
                method ->
                    level != ClaimLevel.CLIENTS || method.getKey().equals("getSettingChoices"))
            .map(Map.Entry::getKey));
    addResult(
        results,
        "settings with one choice",
        target.getSettingChoices().entrySet().stream()
            .filter(setting -> setting.getValue().stream().distinct().count() == 1)
            .map(Map.Entry::getKey));
    return results;
  }

  private static void addResult(List<CheckResult> results, String kind, Stream<String> names) {
    String detail = String.join(", ", names.toList());
    if (!detail.isEmpty()) {
      results.add(new CheckResult(kind, CheckResult.Status.UNUSED, detail));
    }
  }
}
