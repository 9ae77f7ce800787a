package io.crashpoint.campaign.finding;

import io.crashpoint.campaign.library.Build;
import io.crashpoint.campaign.library.JdkProbeScanner;
import io.crashpoint.campaign.library.LibraryProperties;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.Option;
import io.crashpoint.scenario.config.Profile;
import io.crashpoint.scenario.seed.SeedToken;
import io.crashpoint.scenario.setting.EnvironmentSettings;
import io.crashpoint.scenario.setting.Setting;
import io.crashpoint.scenario.setting.TrafficSettings;
import java.util.List;
import java.util.Optional;

/**
 * Decides whether a recorded run that passes is evidence of a fix. It is only if the library is the
 * one thing that has changed since the recording.
 */
public final class RecordingCheck {
  /** Every release spells out these settings in a recorded run, even at their defaults. */
  private static final List<Setting<?>> RECORDED_SETTINGS =
      List.of(
          TrafficSettings.HOT_KEY_PERCENT,
          EnvironmentSettings.DISK_STALL,
          EnvironmentSettings.CLOCK_OFFSET,
          EnvironmentSettings.HEARTBEAT_INTERVAL);

  private RecordingCheck() {}

  /** Returns why a pass of {@code config} on {@code build} tests no finding, if so. */
  public static Optional<String> findShortfall(Build build, CampaignConfig config) {
    List<String> changedNames =
        LibraryProperties.listChangedNames(config.finding().getOrDefault(Build.PROPERTIES_KEY, ""))
            .stream()
            .filter(
                name ->
                    LibraryProperties.listNeededNames(config.finding()).contains(name)
                        || LibraryProperties.isNamedIn(build.bundle().listAllJars(), name))
            .toList();
    if (!changedNames.isEmpty()) {
      return Optional.of(
          "the finding did not recur, but it was found with the system properties %s, which now are unset or have other values; pass the same -D options, or remove finding.%s from the file"
              .formatted(changedNames, Build.PROPERTIES_KEY));
    }
    String recordedJdk = config.finding().getOrDefault(Build.JDK_KEY, Build.getJdkRelease());
    // A build that cannot tell two releases apart also passes on the recorded one.
    Optional<String> probingClass =
        recordedJdk.equals(Build.getJdkRelease())
            ? Optional.empty()
            : JdkProbeScanner.findProbingClass(build.bundle());
    if (probingClass.isPresent()) {
      return Optional.of(
          "the finding did not recur on JDK %s, but it was found on JDK %s, and %s can select its code by the JDK; use that JDK, run 'crashpoint confirm' on a build with the bug, or remove finding.%s from the file"
              .formatted(Build.getJdkRelease(), recordedJdk, probingClass.get(), Build.JDK_KEY));
    }
    if (build.id().equals(config.finding().get("build"))) {
      return Optional.of(
          "the finding did not recur on the build on which it was found, so its file is edited or of another release, or a -D option is missing");
    }
    return checkVersion(config);
  }

  /** Returns the shortfall of a {@code config} that another simulation version recorded. */
  public static Optional<String> checkVersion(CampaignConfig config) {
    if (isRecording(config) && config.getLong(Option.SIMULATION_VERSION) != SeedToken.VERSION) {
      return Optional.of(
          "the finding did not recur, but another release recorded this run with other timings, so that shows no fix; run 'crashpoint confirm' on a build with the bug, or set '%s: %s' in a file that still fails there"
              .formatted(Option.SIMULATION_VERSION.getKey(), SeedToken.VERSION));
    }
    return Optional.empty();
  }

  /** A hand-written scenario is no recording: it states no result and depends on no timing. */
  private static boolean isRecording(CampaignConfig config) {
    Profile profile = config.profiles().get(0);
    return !config.finding().isEmpty()
        || (config.isSingleScenario()
            && profile.scenarioSeed() != null
            && RECORDED_SETTINGS.stream().allMatch(profile.choices()::containsKey));
  }
}
