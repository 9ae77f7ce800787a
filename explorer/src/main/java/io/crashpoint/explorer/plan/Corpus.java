package io.crashpoint.explorer.plan;

import io.crashpoint.explorer.CorpusCandidate;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.RunTask;
import io.crashpoint.model.Verdict;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.Profile;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The passing small runs that together reach a campaign's coverage: each was the first in a
 * situation, at a site of the library, or with a class of recovered state. A later campaign starts
 * with them.
 */
public final class Corpus {
  public static final int MAX_SEED_COUNT = 2_000;

  private final CampaignConfig config;
  private final List<String> seeds = new ArrayList<>();
  private final Set<Long> classHashes = new HashSet<>();
  private long situations;

  Corpus(CampaignConfig config) {
    this.config = config;
  }

  void addResult(RunTask task, RunResult result, boolean newSite) {
    Profile profile = config.profiles().get(task.schedule().profileIndex());
    if (seeds.size() == MAX_SEED_COUNT
        || result.verdict() != Verdict.PASS
        || !profile.isGenerated()
        || profile.isFullSize()
        || task.schedule().enlarged()
        || config.isSweep()) {
      return;
    }
    boolean novel = newSite || (result.situations() & ~situations) != 0;
    situations |= result.situations();
    for (CorpusCandidate candidate : result.corpusCandidates()) {
      novel |=
          candidate.fault().effect().kind().isCrash()
              && classHashes.add(candidate.signature().classHash());
    }
    if (novel) {
      seeds.add(result.seed());
    }
  }

  public List<String> listSeeds() {
    return List.copyOf(seeds);
  }
}
