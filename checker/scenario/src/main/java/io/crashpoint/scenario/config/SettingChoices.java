package io.crashpoint.scenario.config;

import io.crashpoint.scenario.setting.Setting;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The lists of choices that a file gives for some settings. Immutable. */
public final class SettingChoices {
  static final SettingChoices EMPTY = new SettingChoices(Map.of());

  private final Map<Setting<?>, List<?>> choices;

  private SettingChoices(Map<Setting<?>, List<?>> choices) {
    this.choices = choices;
  }

  public boolean containsKey(Setting<?> setting) {
    return choices.containsKey(setting);
  }

  /** Returns the choices for {@code setting}, or else its {@code defaults}. */
  @SuppressWarnings("unchecked") // withChoices pairs each setting with values of its type.
  <T> List<T> getChoices(Setting<T> setting, Setting.Defaults defaults) {
    return (List<T>) choices.getOrDefault(setting, setting.getDefaultChoices(defaults));
  }

  <T> SettingChoices withChoices(Setting<T> setting, List<T> values) {
    Map<Setting<?>, List<?>> changed = new HashMap<>(choices);
    changed.put(setting, values);
    return new SettingChoices(changed);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof SettingChoices that && choices.equals(that.choices);
  }

  @Override
  public int hashCode() {
    return choices.hashCode();
  }
}
