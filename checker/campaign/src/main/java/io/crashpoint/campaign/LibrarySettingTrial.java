package io.crashpoint.campaign;

import io.crashpoint.campaign.library.Build;
import io.crashpoint.explorer.WatchedTask;
import io.crashpoint.model.Violation;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigException;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.config.LibrarySettings;
import io.crashpoint.scenario.config.Profile;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.recording.RunListener;
import org.jspecify.annotations.Nullable;

/**
 * Tries the values of library settings that have no declared type. A library rejects an invalid
 * value with an exception, which any later run would report as a violation.
 */
public final class LibrarySettingTrial {
  private static final String SCRIPT =
      "{traffic: {workload: key-value}, steps: [elect, {write: 3}, snapshot]}";

  private LibrarySettingTrial() {}

  /**
   * Throws {@link ConfigException} if a run without faults passes with the default settings and
   * fails with such a value from {@code config}.
   */
  public static void checkValues(CampaignConfig config, LoadedTarget target) {
    LibrarySettings settings = new LibrarySettings(target.getTarget());
    for (Profile profile : config.profiles()) {
      settings
          .listUncheckedValues(profile)
          .forEach((name, values) -> values.forEach(value -> checkValue(target, name, value)));
    }
  }

  private static void checkValue(LoadedTarget target, String name, String value) {
    Scenario reference = Build.createScenario(ConfigReader.parse("trial", SCRIPT), target);
    Violation violation = findViolation(target, reference.withLibrarySetting(name, value));
    if (violation != null && findViolation(target, reference) == null) {
      throw new ConfigException(
          "library setting '%s': with the value '%s' the target fails without any fault (%s); if the value is valid, declare its type in getSettingTypes"
              .formatted(name, value, violation.message()));
    }
  }

  private static @Nullable Violation findViolation(LoadedTarget target, Scenario scenario) {
    return WatchedTask.callWatched(
            "the trial run of the library settings",
            () -> Simulation.runScenario(target, scenario, RunListener.NONE))
        .violation();
  }
}
