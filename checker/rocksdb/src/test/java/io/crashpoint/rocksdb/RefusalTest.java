package io.crashpoint.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.rocksdb.engine.InvalidAccessException;
import io.crashpoint.rocksdb.engine.UnsupportedFeatureException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the emulation cannot judge is never ignored. */
class RefusalTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "method, the native method TtlDB.open",
    "unknown option, the option Options.setDbPaths",
    "fixed option, the option Options.setWalRecoveryMode with the value 3",
    "option string, the option Options.prefix_extractor",
    "hashed scan from start, total_order_seek",
    "hashed scan from key, total_order_seek",
    "paused checkpoint, after pauseBackgroundWork",
    "persisted iterator, an iterator with PERSISTED_TIER",
    "dropped flush, a flush of a dropped column family",
    "read-only checkpoint, a read-only database with writes in its WAL",
    "second put, a singleDelete after",
    "put after flush, a singleDelete after",
    "row cache and snapshot, a deleteRange with a row cache and a snapshot",
    "row cache and merge, a deleteRange with a row cache and a snapshot or a merge operator",
    "plain tables, PlainTableConfig",
    "property, the property rocksdb.num-snapshots"
  })
  void namesTheUnsupportedFeature(String feature, String expectedMessage) {
    assertThatThrownBy(
            () -> Engine.EMULATED.runProgram(directory, "RefusedProgram", "useFeature", feature))
        .isInstanceOf(UnsupportedFeatureException.class)
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource({"totalOrder, 3", "samePrefix, 1"})
  void scansAHashedMemtableIfTheOrderIsDefined(String mode, int expectedCount) throws Throwable {
    assertThat(Engine.EMULATED.runProgram(directory, "RefusedProgram", "scanHashedMemtable", mode))
        .hasSize(expectedCount);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "closed options",
        "closed bound",
        "closed cache",
        "closed filter",
        "iterator of closed database",
        "released snapshot"
      })
  void reportsAnAccessToFreedMemory(String feature) {
    assertThatThrownBy(
            () -> Engine.EMULATED.runProgram(directory, "RefusedProgram", "useFeature", feature))
        .isInstanceOf(InvalidAccessException.class);
  }
}
