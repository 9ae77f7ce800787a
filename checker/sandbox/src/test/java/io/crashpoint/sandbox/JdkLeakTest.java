package io.crashpoint.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.crashpoint.sandbox.fixture.LeakingLibrary;
import io.crashpoint.sandbox.runtime.TargetProperties;
import io.crashpoint.sandbox.runtime.ThreadMode;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URL;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The JDK gives a node nothing of the real machine, of another node or of another target. */
class JdkLeakTest {
  private static LoadedTarget target;

  @BeforeAll
  static void loadTarget(@TempDir Path home) throws Exception {
    target = LoadedTarget.load(FixtureBundle.createBundle(home, ThreadMode.SIMULATED));
  }

  @AfterAll
  static void closeTarget() {
    target.close();
  }

  @ParameterizedTest
  @CsvSource({
    "parseByName, DocumentBuilder.parse with a system id",
    "parseSourceByName, XMLReader.parse with a system id",
    "parseExternalType, an XML document refers to a file or host",
    "ignoreFailedExternalType, an XML document refers to a file or host",
    "streamExternalType, an XML document refers to a file or host",
    "parseRemoteType, an XML document refers to a file or host",
    "openRemoteJar, a connection to jar:http://node.invalid",
    "lookUpRemoteName, connects to a real naming service",
    "createUniqueId, call of java.rmi.server.UID.<init>"
  })
  void reportsEscape(String methodName, String expected) {
    assertThatThrownBy(() -> runProgram(1, methodName))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining(expected);
  }

  @Test
  void parsesExternalTypeThatTheTargetResolves() {
    assertThat(runProgram(1, "resolveExternalType")).isEqualTo("text");
  }

  @ParameterizedTest
  @CsvSource({
    "file:/part.xml, included",
    "/part.xml, included",
    "part.xml, included",
    "file:/missing.xml, fallback"
  })
  void includesFileOfTheSimulatedDisk(String reference, String expected) {
    assertThat(includeReference(reference)).isEqualTo(expected);
  }

  @Test
  void readsExternalTypeFromTheSimulatedDisk() {
    assertThat(
            runProgram(1, "parseWithIncludes", "<!DOCTYPE a SYSTEM 'file:/part.dtd'><a>&name;</a>"))
        .isEqualTo("declared");
  }

  @Test
  void documentIncludesNothingFromTheRealDisk(@TempDir Path directory) throws Exception {
    Path part = Files.writeString(directory.resolve("real.xml"), "<b>real</b>");
    Path type = Files.writeString(directory.resolve("real.dtd"), "<!ENTITY name 'real'>");
    String document = "<!DOCTYPE a SYSTEM '" + type.toUri() + "'><a>&name;</a>";

    assertThat(includeReference(part.toUri().toString())).isEqualTo("fallback");
    assertThatThrownBy(() -> runProgram(1, "parseWithIncludes", document))
        .hasMessageContaining("an XML document refers to a file or host");
    assertThat(LeakingLibrary.parseResource(part.toUri().toString())).isEqualTo("real");
  }

  @Test
  void includeFromAHostIsAnEscapeOnlyInANode() throws Exception {
    AtomicInteger requestCount = new AtomicInteger();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getByName("127.0.0.1"), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          requestCount.incrementAndGet();
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write("<b>remote</b>".getBytes(StandardCharsets.UTF_8));
          exchange.close();
        });
    server.start();
    try {
      String url = "http://127.0.0.1:" + server.getAddress().getPort() + "/part.xml";

      assertThatThrownBy(() -> includeReference(url))
          .hasMessageContaining("an XML document refers to a file or host");
      assertThat(requestCount).hasValue(0);
      assertThat(LeakingLibrary.parseResource(url)).isEqualTo("remote");
    } finally {
      server.stop(0);
    }
  }

  @Test
  void urlsOutsideATargetKeepTheirMeaning(@TempDir Path directory) throws Exception {
    includeReference("part.xml");
    URL url = new URL("file", "", Files.writeString(directory.resolve("a "), "text").toString());

    try (InputStream input = url.openStream()) {
      assertThat(input).hasContent("text");
    }
    assertThat(url.openConnection().getURL()).isSameAs(url);
    assertThat(new URL("file://localhost/a").sameFile(new URL("file:/a"))).isTrue();
    assertThat((Object) new URL("file://localhost/a")).isEqualTo(new URL("file:/a"));
    assertThat((Object) new URL("ftp://a@127.0.0.1/")).isNotEqualTo(new URL("ftp://b@127.0.0.1/"));
  }

  private static Object includeReference(String reference) {
    return runProgram(
        1,
        "parseWithIncludes",
        "<a xmlns:x='http://www.w3.org/2001/XInclude'><x:include href='"
            + reference
            + "'><x:fallback>fallback</x:fallback></x:include></a>");
  }

  @Test
  void targetMayRefuseAnExternalTypeItself() {
    assertThat(runProgram(1, "refuseExternalType")).isEqualTo("refused");
  }

  @Test
  void nodeListsThePropertiesOfATest(@TempDir Path home) throws Exception {
    System.setProperty("fixture.site", "east");
    TargetProperties.addTestProperties();
    try (LoadedTarget ownTarget = LoadedTarget.load(FixtureBundle.createBundle(home))) {
      assertThat(
              new FixtureNode(1)
                  .callMethod(ownTarget, "GlobalStateLibrary.listPropertyNames")
                  .toString())
          .contains("fixture.site")
          .doesNotContain("basedir", "surefire", "sun.");
    } finally {
      System.clearProperty("fixture.site");
    }
  }

  @Test
  void explicitAccessPrecedesSecureProcessing() {
    assertThat(runProgram(1, "listAccessAfterSecureProcessing"))
        .isEqualTo(List.of("file", "file", ""));
  }

  @Test
  void cipherDrawsFromTheNodesRandomSource() {
    assertThat(runProgram(1, "drawNonce"))
        .isEqualTo(runProgram(1, "drawNonce"))
        .isNotEqualTo(runProgram(2, "drawNonce"));
  }

  @Test
  void uptimeCountsFromTheStartOfTheProcess() {
    FixtureNode node = new FixtureNode(1);
    node.setNowMicros(1_500_000);

    assertThat(node.callMethod(target, "LeakingLibrary.getUptime")).isEqualTo(501L);
  }

  @Test
  void textOfALambdaHasNoAddressOrIdentityHashCode() {
    Object texts = runProgram(1, "formatObjects");

    assertThat(texts).isEqualTo(runProgram(1, "formatObjects"));
    assertThat(texts.toString()).contains("LeakingLibrary$$Lambda@").doesNotContain("0x");
  }

  @Test
  void nullReceiverGetsTheMessageOfTheJvm() {
    assertThatThrownBy(() -> runProgram(1, "formatReceiver", new Object[] {null}))
        .hasMessageContaining("Object.toString()");
  }

  @Test
  void conversionsInsideAndOutsideTheJdkAgree() {
    assertThat(runProgram(1, "formatInTwoWays")).isEqualTo(true);
  }

  /** Java 17 itself prints other digits for the first six. */
  @ParameterizedTest
  @CsvSource({
    "float, 2.1474836E9",
    "float, -1.0E16",
    "float, 1.1754944E-38",
    "double, 2.0E23",
    "double, 2.82879384806159E17",
    "double, 9.9E-324",
    "double, 2.14748365E9",
    "double, 0.30000000000000004",
    "double, 0.001234567",
    "float, 1234567.0",
    "float, -0.0",
    "double, -Infinity"
  })
  void numberHasTheSameDigitsOnEveryJdk(String type, String text) {
    Object number =
        type.equals("float") ? (Object) Float.valueOf(text) : (Object) Double.valueOf(text);

    assertThat(runProgram(1, "formatNumber", number)).isEqualTo(List.of(text));
  }

  @Test
  void codeOutsideANodeListsEveryProperty() throws Throwable {
    assertThat(FixtureBundle.callMethod(target, "LeakingLibrary.listTemporaryDirectory"))
        .isEqualTo("/ true");
  }

  @Test
  void parsesResourceWhoseTypeIsInItsJar(@TempDir Path directory) throws Exception {
    Path jar =
        FixtureBundle.writeJar(
            directory.resolve("resources.jar"),
            Map.of(
                "a.xml",
                    "<!DOCTYPE a SYSTEM 'a.dtd'><a>&name;</a>".getBytes(StandardCharsets.UTF_8),
                "a.dtd", "<!ENTITY name 'text'>".getBytes(StandardCharsets.UTF_8)),
            0);

    assertThat(runProgram(1, "parseResource", "jar:" + jar.toUri() + "!/a.xml")).isEqualTo("text");
  }

  /** A trace that holds it cannot replay on another release of Java. */
  @Test
  void javaVersionIsThatOfTheRunningJdkBecauseOfOpenBug() {
    assertThat(runProgram(1, "getJavaVersion")).isEqualTo(Runtime.version().feature() + ".0.1");
  }

  /** Every JDK should give the same text: see journal/bugs/jdk-version-changes-the-trace.md. */
  @Test
  void formattedFloatHasTheDigitsOfTheRunningJdkBecauseOfOpenBug() {
    String expected =
        Runtime.version().feature() < 21
            ? "199999999999999980000000.0"
            : "200000000000000000000000.0";

    assertThat(runProgram(1, "formatFixedPoint", 2e23)).isEqualTo(expected);
  }

  @Test
  void eachNodePublishesOnItsOwnPool() {
    for (int seed = 1; seed <= 2; seed++) {
      assertThat(runProgram(seed, "publishItem")).isEqualTo(List.of(7));
    }
  }

  @Test
  void waitForAMutexIsADeadlockOnlyIfNoThreadReleasesIt() {
    assertThat(runProgram(1, "acquireMutexTwice", true)).isEqualTo("acquired");
    assertThatThrownBy(() -> runProgram(1, "acquireMutexTwice", false))
        .hasMessageContaining("deadlock");
  }

  @Test
  void propertyThatAnAdapterSetsReachesOnlyItsOwnNodes(@TempDir Path home) throws Throwable {
    try (LoadedTarget first = LoadedTarget.load(FixtureBundle.createBundle(home.resolve("first")));
        LoadedTarget second =
            LoadedTarget.load(FixtureBundle.createBundle(home.resolve("second")))) {
      FixtureBundle.callMethod(first, "LeakingLibrary.setProperty", "true");
      FixtureBundle.callMethod(second, "LeakingLibrary.setProperty", "false");

      assertThat(new FixtureNode(1).callMethod(first, "LeakingLibrary.readProperty"))
          .isEqualTo("true true");
      assertThat(new FixtureNode(1).callMethod(second, "LeakingLibrary.readProperty"))
          .isEqualTo("false true");
      assertThat(runProgram(1, "readProperty")).isEqualTo("null false");
    } finally {
      System.clearProperty("fixture.sync");
    }
  }

  private static Object runProgram(long seed, String methodName, Object... arguments) {
    return new FixtureNode(seed).callMethod(target, "LeakingLibrary." + methodName, arguments);
  }
}
