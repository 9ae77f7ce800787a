package io.crashpoint.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the same programs on the real engine and on the emulation. */
class DifferentialTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "writeAndRead",
        "iterate",
        "useBatches",
        "useTransactions",
        "manageFamilies",
        "misuse",
        "readDefaults",
        "parseOptions",
        "readProperties"
      })
  void methodsGiveTheSameResults(String method) throws Throwable {
    Engine.assertSameResults(directory, "ApiProgram", method);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "copyReadOnlyDatabase",
        "skipIncompleteBackups",
        "useBaseDatabase",
        "scanPrefixes",
        "combineOptions",
        "makeRefusedCalls",
        "flushDuringPause",
        "readEstimates",
        "encodeStrings",
        "deleteSingleValues",
        "parseBloomRatios"
      })
  void edgeCasesGiveTheSameResults(String method) throws Throwable {
    Engine.assertSameResults(directory, "EdgeCaseProgram", method);
  }

  /**
   * The real engine's result depends on its files and caches; the emulation has it in some calls.
   */
  @ParameterizedTest
  @CsvSource({
    "probeUncachedKeys, c: true",
    "deleteLiveFiles, []",
    "deleteUnboundedFiles, []",
    "seekFilteredPrefix, filtered: false",
    "seekOutsideBounds, forward: true"
  })
  void selectedCallsGiveTheWorstResultOfTheRealEngine(String method, String expectedLine)
      throws Throwable {
    List<String> expected = Engine.REAL.runProgram(directory, "EdgeCaseProgram", method);
    assertThat(expected).contains(expectedLine);
    Engine.HOST.set(
        new TestHost() {
          @Override
          public boolean selectWrite(long contentHash, int interval) {
            return interval == 2;
          }
        });
    try {
      assertThat(Engine.EMULATED.runProgram(directory, "EdgeCaseProgram", method))
          .isEqualTo(expected);
    } finally {
      Engine.HOST.remove();
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void rangeDeletionsWithARowCacheAreEmulatedIfTheReleaseAcceptsThem(long seed) throws Throwable {
    List<String> expected =
        Engine.REAL.runProgram(directory, "RandomProgram", "deleteCachedRanges", seed);
    if (expected.isEmpty()) {
      assertThatThrownBy(
              () ->
                  Engine.EMULATED.runProgram(
                      directory, "RandomProgram", "deleteCachedRanges", seed))
          .hasMessageContaining("a deleteRange with a row cache");
    } else {
      assertThat(Engine.EMULATED.runProgram(directory, "RandomProgram", "deleteCachedRanges", seed))
          .isEqualTo(expected);
    }
  }

  @Test
  void fileMethodsGiveTheSameResults() throws Throwable {
    Engine.assertSameResults(directory, "FileProgram", "manageFiles");
  }

  @Test
  void aKillKeepsTheSameData() throws Throwable {
    Engine.assertSameResults(directory, "DurabilityProgram", "runCases", false);
  }

  @Test
  void aDamagedWalOpensAlikeInEachRecoveryMode() throws Throwable {
    Engine.assertSameResults(directory, "DurabilityProgram", "damageWal");
  }

  @Test
  void aPartlyDestroyedDatabaseOpensAlike() throws Throwable {
    Engine.assertSameResults(directory, "DurabilityProgram", "destroyPartly");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void randomOperationsGiveTheSameResults(long seed) throws Throwable {
    Engine.assertSameResults(directory, "RandomProgram", "runOperations", seed, false);
  }
}
