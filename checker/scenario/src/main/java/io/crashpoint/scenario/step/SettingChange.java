package io.crashpoint.scenario.step;

import io.crashpoint.scenario.setting.ClusterSettings;
import io.crashpoint.scenario.setting.Setting;
import java.util.List;
import java.util.Optional;

/** Applies {@link Step.Reconfigure} steps. */
public final class SettingChange {
  /** The scenario's settings that a target may declare as changeable, beside its own. */
  public static final List<Setting<Long>> SHARED_SETTINGS =
      List.of(ClusterSettings.SNAPSHOT_CHUNK_BYTES, ClusterSettings.SNAPSHOT_INTERVAL);

  private SettingChange() {}

  public static Optional<Setting<Long>> findSharedSetting(String key) {
    return SHARED_SETTINGS.stream().filter(setting -> setting.getKey().equals(key)).findFirst();
  }

  /** Returns {@code scenario} as a node sees it after {@code step}. */
  public static Scenario applyChange(Scenario scenario, Step.Reconfigure step) {
    return findSharedSetting(step.setting())
        .map(
            setting ->
                scenario.withSettings(
                    scenario.settings().withValue(setting, setting.getType().parse(step.value()))))
        .orElseGet(() -> scenario.withLibrarySetting(step.setting(), step.value()));
  }
}
