package io.crashpoint.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares what a power loss keeps. It needs {@code record-syncs.c}, so {@code .ci/rocksdb} runs
 * it.
 */
class PowerLossCheck {
  @TempDir Path directory;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("crashpoint.seed", 1001);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("crashpoint.seedCount", 20));
  }

  @Test
  void aPowerLossKeepsTheSameData() throws Throwable {
    assertThat(Engine.REAL.runProgram(directory, "DurabilityProgram", "runCases", true))
        .as("a check that the syncs are recorded")
        .contains("put a: []", "put a, syncWal: [0:a=1]");
    Engine.assertSameResults(directory, "DurabilityProgram", "runCases", true);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void randomOperationsGiveTheSameResults(long seed) throws Throwable {
    Engine.assertSameResults(directory, "RandomProgram", "runOperations", seed, true);
  }
}
