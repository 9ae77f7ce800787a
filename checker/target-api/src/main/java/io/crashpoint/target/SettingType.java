package io.crashpoint.target;

import java.util.List;

/**
 * The values that a library setting accepts. Crashpoint refuses any other value before the first
 * run, and gives the adapter the canonical text of an accepted one.
 *
 * @see Target#getSettingTypes
 */
public sealed interface SettingType {
  /** The values true and false. */
  SettingType BOOLEAN = new OneOf(List.of("false", "true"));

  /**
   * An integer, which the adapter gets as decimal digits.
   *
   * @param minimum the smallest valid value
   * @param maximum the largest valid value
   */
  record IntegerRange(long minimum, long maximum) implements SettingType {}

  /**
   * A size with an optional unit, such as 4KiB, which the adapter gets as a decimal byte count.
   *
   * @param minimumBytes the smallest valid size
   * @param maximumBytes the largest valid size
   */
  record SizeRange(long minimumBytes, long maximumBytes) implements SettingType {}

  /**
   * A name in any letter case, which the adapter gets as it is spelled in {@code names}.
   *
   * @param names the valid names
   */
  record OneOf(List<String> names) implements SettingType {}
}
