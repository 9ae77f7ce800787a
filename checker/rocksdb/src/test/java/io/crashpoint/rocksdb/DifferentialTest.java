package io.crashpoint.rocksdb;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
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
