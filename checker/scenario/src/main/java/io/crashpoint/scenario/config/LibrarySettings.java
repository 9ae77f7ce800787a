package io.crashpoint.scenario.config;

import io.crashpoint.scenario.setting.TrafficSettings;
import io.crashpoint.scenario.setting.ValueType;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.target.SettingType;
import io.crashpoint.target.Target;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Checks the library settings of a profile against those that a target declares. */
public final class LibrarySettings {
  private final SortedMap<String, List<String>> declaredChoices;
  private final Map<String, SettingType> declaredTypes;
  private final Target target;

  public LibrarySettings(Target target) {
    declaredChoices = target.getSettingChoices();
    declaredTypes = target.getSettingTypes();
    this.target = target;
  }

  /**
   * Returns the choices of every library setting in {@code profile}, in their canonical text.
   *
   * @throws ConfigException if the profile has an unknown setting or an invalid value
   */
  public SortedMap<String, List<String>> resolveChoices(Profile profile) {
    SortedMap<String, List<String>> choices = new TreeMap<>();
    declaredChoices.forEach(
        (name, values) ->
            choices.put(name, profile.steps() == null ? values : values.subList(0, 1)));
    if (profile.steps() != null
        && profile.steps().stream().anyMatch(Step.SettleUnderLoad.class::isInstance)) {
      target.getLoadSettings().forEach((name, value) -> choices.put(name, List.of(value)));
    }
    target
        .getCommandSettings(getMaxCommandBytes(profile))
        .forEach((name, value) -> choices.put(name, List.of(value)));
    Set<String> givenNames = new HashSet<>();
    profile
        .libraryChoices()
        .forEach(
            (key, values) -> {
              String name = findName(profile, key);
              if (!givenNames.add(name)) {
                throw createError(profile, "library setting '" + name + "' is given twice");
              }
              choices.put(
                  name, values.stream().map(value -> parseValue(profile, name, value)).toList());
            });
    return choices;
  }

  private static long getMaxCommandBytes(Profile profile) {
    // A compare-and-set holds two values.
    long maxBytes = 2 * Collections.max(profile.getChoices(TrafficSettings.VALUE_BYTES));
    for (Step step : Objects.requireNonNullElse(profile.steps(), List.<Step>of())) {
      if (step instanceof Step.WriteSized write) {
        maxBytes = Math.max(maxBytes, write.bytes());
      }
    }
    return maxBytes;
  }

  /**
   * Returns, by setting, the values of {@code profile} that only the library can judge: the target
   * declares neither them nor a type.
   */
  public SortedMap<String, List<String>> listUncheckedValues(Profile profile) {
    SortedMap<String, List<String>> unchecked = resolveChoices(profile);
    unchecked.keySet().removeIf(name -> findType(name) != null);
    unchecked.replaceAll(
        (name, values) ->
            values.stream().filter(value -> !getChoices(name).contains(value)).distinct().toList());
    unchecked.values().removeIf(List::isEmpty);
    return unchecked;
  }

  /** Returns whether {@code profile} gives the library setting {@code name}, in any spelling. */
  public static boolean isGiven(Profile profile, String name) {
    return findSpelling(profile.libraryChoices().keySet(), name).isPresent();
  }

  private String findName(Profile profile, String key) {
    return findSpelling(declaredChoices.keySet(), key)
        .orElseThrow(
            () ->
                createError(
                    profile,
                    "the target has no library setting '"
                        + key
                        + "'; it has "
                        + String.join(", ", declaredChoices.keySet())));
  }

  /** Keys and names ignore letter case and word separators. */
  public static Optional<String> findSpelling(Collection<String> names, String text) {
    UnaryOperator<String> normalize = name -> name.replaceAll("[-_]", "").toLowerCase(Locale.ROOT);
    return names.stream()
        .filter(name -> normalize.apply(name).equals(normalize.apply(text)))
        .findFirst();
  }

  private List<String> getChoices(String name) {
    return Objects.requireNonNull(declaredChoices.get(name));
  }

  /** Without a declared type, a setting whose choices are all true or false is a boolean. */
  private @Nullable SettingType findType(String name) {
    boolean isBoolean = Set.of("true", "false").containsAll(getChoices(name));
    return declaredTypes.getOrDefault(name, isBoolean ? SettingType.BOOLEAN : null);
  }

  public String parseValue(Profile profile, String name, String text) {
    SettingType type = findType(name);
    if (type == null || getChoices(name).contains(text)) {
      return text;
    }
    try {
      return parseValue(type, text);
    } catch (IllegalArgumentException exception) {
      throw createError(profile, "library setting '" + name + "': " + exception.getMessage());
    }
  }

  private static String parseValue(SettingType type, String text) {
    if (type instanceof SettingType.IntegerRange range) {
      return ValueType.createInteger(range.minimum(), range.maximum()).parse(text).toString();
    }
    if (type instanceof SettingType.SizeRange range) {
      return ValueType.createSize(range.minimumBytes(), range.maximumBytes())
          .parse(text)
          .toString();
    }
    List<String> names = ((SettingType.OneOf) type).names();
    if (names.equals(List.of("false", "true"))) {
      return ValueType.BOOLEAN.parse(text).toString();
    }
    return findSpelling(names, text)
        .orElseThrow(() -> ValueType.createError(new ValueType.Names<>(names, names), text));
  }

  private static ConfigException createError(Profile profile, String problem) {
    return new ConfigException("profile '" + profile.name() + "': " + problem);
  }
}
