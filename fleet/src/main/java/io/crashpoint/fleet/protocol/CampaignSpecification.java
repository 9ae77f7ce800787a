package io.crashpoint.fleet.protocol;

import io.crashpoint.explorer.Campaign;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.config.Option;
import io.crashpoint.scenario.generation.Schedule;
import io.crashpoint.scenario.generation.SeedToken;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.stream.Stream;

/**
 * All that a coordinator or a worker needs to run a campaign. Jars are named by content hash.
 *
 * @param profileSeeds one seed of each profile, from which a seed is formatted without the target
 */
public record CampaignSpecification(
    String target,
    String buildId,
    String configText,
    SortedMap<Option, Long> options,
    List<String> profileSeeds,
    List<String> adapterHashes,
    List<String> libraryHashes,
    List<String> dependencyHashes) {
  public Campaign createCampaign() {
    CampaignConfig config = ConfigReader.parseStored("submitted configuration", configText);
    for (Map.Entry<Option, Long> option : options.entrySet()) {
      option.getKey().checkEncodedValue(option.getValue());
      config = config.withOption(option.getKey(), option.getValue());
    }
    return new Campaign(target, buildId, config);
  }

  public List<String> listHashes() {
    return Stream.of(adapterHashes, libraryHashes, dependencyHashes).flatMap(List::stream).toList();
  }

  public String formatSeed(Schedule schedule) {
    SeedToken sample = SeedToken.parse(profileSeeds.get(schedule.profileIndex()));
    return new SeedToken(sample.buildTag(), sample.profileTag(), schedule).toString();
  }
}
