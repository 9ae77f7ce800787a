package io.crashpoint.fleet.protocol;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.crashpoint.explorer.Campaign;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.seed.SeedToken;
import java.util.List;
import java.util.SortedMap;
import java.util.stream.Stream;

/**
 * All that a coordinator or a worker needs to run a campaign. Jars are named by content hash.
 *
 * @param options see {@link OptionCodec}
 * @param profileSeeds one seed of each profile, from which a seed is formatted without the target
 * @param earlierHashes the jars to upgrade from; absent in a campaign that a release stored
 * @param corpus see {@link CampaignConfig#corpus}; likewise absent
 */
@JsonIgnoreProperties("inheritedIds") // Release 0.2.0 stored it.
public record CampaignSpecification(
    String target,
    String buildId,
    String configText,
    SortedMap<String, Long> options,
    List<String> profileSeeds,
    List<String> adapterHashes,
    List<String> libraryHashes,
    List<String> dependencyHashes,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> earlierHashes,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> corpus) {
  public Campaign createCampaign() {
    CampaignConfig config = ConfigReader.parseStored("submitted configuration", configText);
    return new Campaign(
        target, buildId, OptionCodec.applyOptions(config, options).withCorpus(corpus));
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
