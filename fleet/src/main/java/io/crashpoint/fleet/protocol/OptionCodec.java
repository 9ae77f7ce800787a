package io.crashpoint.fleet.protocol;

import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigException;
import io.crashpoint.scenario.config.Option;
import io.crashpoint.scenario.step.Nodes;
import io.crashpoint.scenario.step.Quantity;
import io.crashpoint.scenario.step.ValueType;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The form in which a coordinator receives and stores a campaign's options: a number by name. The
 * name is the key in upper case without {@code search.}; a named value is its index in its type.
 */
public final class OptionCodec {
  private OptionCodec() {}

  /** Returns the options that the file or the command line of {@code config} gives. */
  public static SortedMap<String, Long> encodeOptions(CampaignConfig config) {
    SortedMap<String, Long> numbersByName = new TreeMap<>();
    for (Option<?> option : config.options().keySet()) {
      numbersByName.put(formatName(option), encodeValue(option, config.getValue(option)));
    }
    return numbersByName;
  }

  /**
   * Returns {@code config} with the options in {@code numbersByName}, and ignores removed ones.
   *
   * @throws ConfigException if a number is outside its option's range
   */
  static CampaignConfig applyOptions(CampaignConfig config, Map<String, Long> numbersByName) {
    CampaignConfig result = config;
    for (Option<?> option : Option.listOptions()) {
      Long number = numbersByName.get(formatName(option));
      if (number != null) {
        result = applyOption(result, option, number);
      }
    }
    return result;
  }

  private static <T> CampaignConfig applyOption(
      CampaignConfig config, Option<T> option, long number) {
    ValueType<T> type = option.getType();
    if (type instanceof ValueType.Names<T> names && number >= 0 && number < names.values().size()) {
      return config.withOption(option, names.values().get((int) number));
    }
    if (type instanceof Quantity<T> quantity
        && number >= quantity.minimum()
        && number <= quantity.maximum()) {
      return config.withOption(option, type.parse(Long.toString(number)));
    }
    if (type.equals(ValueType.NODES)) {
      return config.withOption(option, type.parse(Nodes.decode(number).toString()));
    }
    throw new ConfigException(option + ": expected " + type.describe() + ", but found " + number);
  }

  private static long encodeValue(Option<?> option, Object value) {
    if (option.getType() instanceof ValueType.Names<?> names) {
      return names.values().indexOf(value);
    }
    return value instanceof Nodes nodes ? nodes.encode() : (Long) value;
  }

  private static String formatName(Option<?> option) {
    return option.getKey().replace("search.", "").replace('.', '_').toUpperCase(Locale.ROOT);
  }
}
