package io.crashpoint.scenario.setting;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Numbers the settings that one class declares. Each group continues the one before it, so a
 * setting has the same index whichever class is initialized first.
 */
final class SettingGroup {
  private final List<Setting<?>> settings;

  SettingGroup(List<Setting<?>> earlierSettings) {
    settings = new ArrayList<>(earlierSettings);
  }

  <T> Setting<T> declareSetting(
      String key, ValueType<T> type, String defaults, String description) {
    Setting<T> setting = new Setting<>(settings.size(), key, type, defaults, description);
    settings.add(setting);
    return setting;
  }

  /** Returns the settings of this group and all earlier ones. */
  List<Setting<?>> listSettings() {
    return Collections.unmodifiableList(settings);
  }
}
