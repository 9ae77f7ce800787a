package io.crashpoint.scenario.setting;

import java.util.Arrays;
import java.util.List;

/**
 * A setting of a scenario. A profile gives each a list of choices, and a run's seed picks one.
 *
 * <p>Defaults are written "simplest | generated | full-size". Scripted scenarios use the simplest
 * value and the shrinker tries it; generated scenarios choose from the second list, and full-size
 * ones from the third. An omitted list equals the one before it.
 *
 * <p>A new setting is one constant. A reduced seed names settings by their index, so a new one
 * needs a new seed version.
 */
public final class Setting<T> {
  private final int index;
  private final String key;
  private final ValueType<T> type;
  private final List<List<T>> defaults;
  private final String description;

  Setting(int index, String key, ValueType<T> type, String defaults, String description) {
    this.key = key;
    this.type = type;
    this.defaults =
        Arrays.stream(defaults.split(" \\| ", -1))
            .map(choices -> Arrays.stream(choices.split(" ", -1)).map(type::parse).toList())
            .toList();
    this.description = description;
    this.index = index;
  }

  /** The kinds of scenario that have their own defaults. */
  public enum Defaults {
    SIMPLEST,
    GENERATED,
    FULL_SIZE
  }

  /** Returns the dotted path of the setting in a configuration file. */
  public String getKey() {
    return key;
  }

  public ValueType<T> getType() {
    return type;
  }

  public String getDescription() {
    return description;
  }

  public List<T> getDefaultChoices(Defaults kind) {
    return switch (kind) {
      case SIMPLEST -> defaults.get(0);
      case GENERATED -> defaults.get(Math.min(1, defaults.size() - 1));
      case FULL_SIZE -> defaults.get(defaults.size() - 1);
    };
  }

  /** Returns whether only the generator of steps reads this setting. */
  public boolean isGeneratorInput() {
    return this == ClusterSettings.FULL_SIZE
        || this == TrafficSettings.WRITES
        || this == TrafficSettings.LARGE_SIZE_PERCENT
        || this == TrafficSettings.LOAD_PERCENT
        || key.startsWith("faults.");
  }

  /** Returns the index of this setting in {@link Settings#listSettings}. */
  int getIndex() {
    return index;
  }

  @Override
  public String toString() {
    return key;
  }
}
