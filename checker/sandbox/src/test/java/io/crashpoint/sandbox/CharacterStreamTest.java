package io.crashpoint.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.sandbox.runtime.ThreadMode;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A thread that is suspended inside a character stream must not block another on a real monitor.
 */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CharacterStreamTest {
  private static LoadedTarget target;

  @BeforeAll
  static void loadTarget(@TempDir Path home) throws Exception {
    target = LoadedTarget.load(FixtureBundle.createBundle(home, ThreadMode.SIMULATED));
  }

  @AfterAll
  static void closeTarget() throws Exception {
    target.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "PrintStream",
        "PrintWriter",
        "OutputStreamWriter",
        "BufferedWriter",
        "FileWriter",
        "Files",
        "Channels",
        "subclass"
      })
  void secondWriterWaitsForTheFirst(String kind) {
    assertThat(callWithSlowDisk("writeTwice", kind)).isEqualTo("xx");
  }

  @ParameterizedTest
  @ValueSource(strings = {"InputStreamReader", "BufferedReader", "FileReader", "Files", "Channels"})
  void secondReaderWaitsForTheFirst(String kind) {
    assertThat(callWithSlowDisk("readTwice", kind)).isEqualTo("ab");
  }

  @Test
  void stackTracesDoNotInterleave() {
    assertThat(callWithSlowDisk("printStackTraces"))
        .matches("(java.io.IOException: trace\\n(\\tat .*\\n)+){2}");
  }

  @Test
  void propertiesAreStoredThroughTheirSubclass() {
    assertThat(callWithSlowDisk("storeProperties")).endsWith("UTC 2020\nterm=2\n");
  }

  @Test
  void consoleFormatsWithoutItsMonitor() {
    FixtureNode node = new FixtureNode(1);
    node.callMethod(target, "CharacterStreamLibrary.formatToConsole");

    assertThat(node.getLog()).isEqualTo("xx");
  }

  @Test
  void printlnConvertsItsArgumentWithoutTheMonitor() {
    assertThat(callWithSlowDisk("printLockState")).isEqualTo("false");
  }

  private static String callWithSlowDisk(String methodName, Object... arguments) {
    FixtureNode node = new FixtureNode(1);
    node.setStorageDelayMicros(100);
    return (String) node.callMethod(target, "CharacterStreamLibrary." + methodName, arguments);
  }
}
