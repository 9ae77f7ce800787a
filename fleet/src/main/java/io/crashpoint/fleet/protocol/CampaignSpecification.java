package io.crashpoint.fleet.protocol;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.util.StdConverter;
import io.crashpoint.explorer.Campaign;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.config.Option;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.seed.SeedToken;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * All that a coordinator or a worker needs to run a campaign. Jars are named by content hash.
 *
 * @param profileSeeds one seed of each profile, from which a seed is formatted without the target
 * @param earlierHashes the jars to upgrade from; absent in a campaign that a release stored
 * @param corpus see {@link CampaignConfig#corpus}; likewise absent
 */
public record CampaignSpecification(
    String target,
    String buildId,
    String configText,
    @JsonDeserialize(converter = OptionsConverter.class) SortedMap<Option, Long> options,
    List<String> profileSeeds,
    List<String> adapterHashes,
    List<String> libraryHashes,
    List<String> dependencyHashes,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> earlierHashes,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> corpus) {
  /** Drops the options that a stored campaign names and that have since been removed. */
  static final class OptionsConverter
      extends StdConverter<Map<String, Long>, SortedMap<Option, Long>> {
    @Override
    public SortedMap<Option, Long> convert(Map<String, Long> valuesByName) {
      SortedMap<Option, Long> options = new TreeMap<>();
      for (Option option : Option.values()) {
        Long value = valuesByName.get(option.name());
        if (value != null) {
          options.put(option, value);
        }
      }
      return options;
    }
  }

  public Campaign createCampaign() {
    CampaignConfig config = ConfigReader.parseStored("submitted configuration", configText);
    for (Map.Entry<Option, Long> option : options.entrySet()) {
      option.getKey().checkEncodedValue(option.getValue());
      config = config.withOption(option.getKey(), option.getValue());
    }
    return new Campaign(target, buildId, config.withCorpus(corpus));
  }

  public List<String> listHashes() {
    return Stream.of(adapterHashes, libraryHashes, dependencyHashes, earlierHashes)
        .flatMap(List::stream)
        .toList();
  }

  public String formatSeed(Schedule schedule) {
    SeedToken sample = SeedToken.parse(profileSeeds.get(schedule.profileIndex()));
    return new SeedToken(sample.buildTag(), sample.profileTag(), schedule).toString();
  }
}
