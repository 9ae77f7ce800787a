package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.campaign.library.Build;
import java.io.IOException;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Builds and runs each patch of mutants/coverage.txt, whose header has the command. */
class CoverageMutantsCheck {
  private static final long MAX_SEED = 100;

  static Stream<CoverageMutant> listMutants() throws IOException {
    return CoverageMutantsTest.readMutants().stream().filter(CoverageMutant::hasPatch);
  }

  @ParameterizedTest
  @MethodSource("listMutants")
  void rowRejectsItsMutantAndNotTheGoodLibrary(CoverageMutant mutant) {
    long seed;
    try (Build build = ScriptRuns.loadBuild("raft", Launcher.buildMutant(mutant.patch()))) {
      seed = mutant.findRejectingSeed(build, MAX_SEED).orElse(0);
    }

    assertThat(seed).as("the first rejecting seed of %s", mutant).isPositive();
    try (Build good = ScriptRuns.loadBuild("raft")) {
      assertThat(mutant.runSeed(good, seed).violation()).isNull();
    }
  }
}
