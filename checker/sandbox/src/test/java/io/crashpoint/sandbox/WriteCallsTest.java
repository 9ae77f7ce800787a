package io.crashpoint.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.disk.CallKind;
import io.crashpoint.disk.IoFault;
import io.crashpoint.sandbox.runtime.ThreadMode;
import java.nio.file.Path;
import java.util.StringJoiner;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A library makes the same write calls on every JDK. .ci/file-calls repeats this test on JDK 25.
 */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WriteCallsTest {
  private static LoadedTarget target;

  @BeforeAll
  static void loadTarget(@TempDir Path home) throws Exception {
    target = LoadedTarget.load(FixtureBundle.createBundle(home, ThreadMode.SIMULATED));
  }

  @AfterAll
  static void closeTarget() {
    target.close();
  }

  /** Every sync fails. */
  @ParameterizedTest
  @CsvSource({
    "writeNumberAndText, 1 1 1 1 6",
    "useFileWriter, 8192 8192 3616",
    "useStreamWriter, 8192 8192 3616",
    "useChannelWriter, 8192 8192 3616",
    "copyStream, 8192 8192 3616",
    "useChannelOfStream, 3",
    "repeatMappedStores, 4096 4096 4096 4096 4096"
  })
  void makesExpectedWrites(String methodName, String expectedLengths) {
    StringJoiner lengths = new StringJoiner(" ");
    FixtureNode node = new FixtureNode(1);
    node.interceptor =
        call -> {
          if (call.kind() == CallKind.WRITE) {
            lengths.add(Long.toString(call.length()));
          }
          return call.kind() == CallKind.DATA_SYNC ? IoFault.EIO : null;
        };
    node.callMethod(target, "WritingLibrary." + methodName);
    assertThat(lengths).hasToString(expectedLengths);
  }

  @Test
  void concurrentSynchronousWritesDoNotOverlap() {
    FixtureNode node = new FixtureNode(1);
    node.setStorageDelayMicros(100);
    assertThat(node.callMethod(target, "WritingLibrary.writeConcurrently")).isEqualTo(32L);
  }
}
