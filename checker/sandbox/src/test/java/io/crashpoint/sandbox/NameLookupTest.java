package io.crashpoint.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.sandbox.runtime.ThreadMode;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A target reaches neither the host's resolver nor its network interfaces. */
class NameLookupTest {
  private static LoadedTarget plainTarget;
  private static LoadedTarget threadedTarget;

  @BeforeAll
  static void loadTargets(@TempDir Path home) throws Exception {
    // With this property of Surefire's JVM, a regression cannot send a query.
    assertThat(System.getProperty("jdk.net.hosts.file")).isNotNull();
    plainTarget = LoadedTarget.load(FixtureBundle.createBundle(home.resolve("plain")));
    threadedTarget =
        LoadedTarget.load(
            FixtureBundle.createBundle(home.resolve("threaded"), ThreadMode.SIMULATED));
  }

  @AfterAll
  static void closeTargets() {
    plainTarget.close();
    threadedTarget.close();
  }

  @ParameterizedTest
  @CsvSource({
    "localhost, 127.0.0.1",
    "'', 127.0.0.1",
    "192.0.2.1, 192.0.2.1",
    "::1, 0:0:0:0:0:0:0:1",
    "[::1], 0:0:0:0:0:0:0:1",
    "::ffff:192.0.2.1, 192.0.2.1",
    "1:2, unknown",
    "256.0.0.1, unknown",
    "node.test:80, unknown",
    "node.invalid, unknown"
  })
  void resolvesAsLinuxDoes(String host, String expected) {
    assertThat(callMethod("resolveName", host)).isEqualTo(expected);
  }

  @Test
  void givesEachNameItsOwnAddress() {
    assertThat((String) callMethod("resolveName", "a.test"))
        .startsWith("10.")
        .isEqualTo(callMethod("resolveName", "A.Test"))
        .isNotEqualTo(callMethod("resolveName", "b.test"));
  }

  @Test
  void everyLookupUsesSimulatedResolver() {
    assertThat((List<?>) callMethod("listAddresses"))
        .map(String::valueOf)
        .containsOnly("node.test/" + callMethod("resolveName", "node.test"));
    assertThat((List<?>) callMethod("listReverseNames"))
        .map(String::valueOf)
        .containsOnly("localhost");
  }

  /** The comparisons are made outside the target, like those of the JDK's collections. */
  @Test
  void urlsCompareSimulatedAddresses() {
    List<?> urls = (List<?>) callMethod("listUrls", callMethod("resolveName", "node.test"));
    assertThat(urls)
        .allSatisfy(url -> assertThat(url).isEqualTo(urls.get(0)).hasSameHashCodeAs(urls.get(0)));
  }

  @Test
  void hostHasOnlyTheSimulatedLoopbackInterface() {
    assertThat(callMethod("listInterfaces")).hasToString("[lo, lo, lo, [lo 127.0.0.1], 1]");
  }

  @ParameterizedTest
  @CsvSource({
    "pingLoopback, InetAddress.isReachable",
    "connectWithProxy, a connection to http://node.test/",
    "readFileContent, a connection to file:/missing",
    "comparePermissions, SocketPermission.implies",
    "resolveInvalidSocketAddress, createUnresolved"
  })
  void reportsEscape(String methodName, String cause) {
    assertThatThrownBy(() -> callMethod(methodName))
        .hasMessageContainingAll("NetworkLibrary." + methodName, cause);
  }

  /** Returns the result of a method, which must be the same with and without threads. */
  private static Object callMethod(String methodName, Object... arguments) {
    String name = "NetworkLibrary." + methodName;
    Object result = new FixtureNode(1).callMethod(plainTarget, name, arguments);
    assertThat(new FixtureNode(2).callMethod(threadedTarget, name, arguments)).isEqualTo(result);
    return result;
  }
}
