package io.crashpoint.explorer.plan;

import io.crashpoint.explorer.Feature;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.RunTask;
import io.crashpoint.model.Verdict;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.CoverageGoal;
import io.crashpoint.scenario.config.Profile;
import io.crashpoint.trace.Digests;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The passing small runs that together reach a campaign's coverage: each was the first in a
 * coverage goal, at a site of the library, or with a class of recovered state. A later campaign
 * starts with them.
 */
public final class Corpus {
  public static final int MAX_SEED_COUNT = 2_000;

  private final List<String> seeds = new ArrayList<>();

  static boolean isSuitable(CampaignConfig config, RunTask task, RunResult result) {
    Profile profile = config.profiles().get(task.schedule().profileIndex());
    return result.verdict() == Verdict.PASS
        && profile.isGenerated()
        && !profile.isFullSize()
        && !task.schedule().scaled()
        && !config.isSweep();
  }

  /** Returns a key for each coverage goal and each class of recovered state of {@code result}. */
  static LongStream listKeys(RunResult result) {
    LongStream goals =
        Arrays.stream(CoverageGoal.values())
            .filter(goal -> (result.goals() & goal.getBit()) != 0)
            .mapToLong(goal -> Digests.combine(goal.ordinal(), 0));
    LongStream classes =
        result.corpusCandidates().stream()
            .filter(candidate -> candidate.fault().effect().kind().isCrash())
            .mapToLong(candidate -> candidate.stateKey().classHash());
    return LongStream.concat(goals, classes)
        .map(hash -> new Feature(Feature.Kind.CORPUS_COVERAGE, hash).toKey());
  }

  void addSeed(String seed) {
    if (seeds.size() < MAX_SEED_COUNT) {
      seeds.add(seed);
    }
  }

  public List<String> listSeeds() {
    return List.copyOf(seeds);
  }
}
