package io.crashpoint.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.sandbox.fixture.LaterApiLibrary;
import io.crashpoint.sandbox.fixture.MessageClaimingTarget;
import io.crashpoint.sandbox.fixture.RareCallLibrary;
import io.crashpoint.sandbox.runtime.ThreadMode;
import io.crashpoint.sandbox.threads.PreemptionPolicy;
import io.crashpoint.sandbox.threads.ScheduledThread;
import io.crashpoint.target.Target;
import java.io.File;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks what {@code sockets=simulated} redirects, and what stays an escape. */
class SocketInterceptionTest {
  private static LoadedTarget target;

  @BeforeAll
  static void loadTarget(@TempDir Path home) throws Exception {
    TargetBundle bundle =
        FixtureBundle.createBundle(home, ThreadMode.SIMULATED, "sockets = Simulated");
    List<Path> jars =
        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
            .map(Path::of)
            .filter(path -> path.getFileName().toString().startsWith("netty"))
            .toList();
    target =
        LoadedTarget.load(
            new TargetBundle("fixture", bundle.adapterJars(), bundle.libraryJars(), jars));
  }

  @AfterAll
  static void closeTarget() {
    target.close();
  }

  @Test
  void nettyEchoesBytesInTheSameVirtualTimeInEachRun() {
    List<?> result = (List<?>) new FixtureNode(1).callMethod(target, "NettyLibrary.echoBytes");

    assertThat(result.get(0)).isEqualTo(true);
    assertThat(new FixtureNode(1).callMethod(target, "NettyLibrary.echoBytes")).isEqualTo(result);
  }

  @Test
  void encodedExceptionHasNoFrameOfTheJdkOrTheScheduler() {
    List<?> forms = (List<?>) new FixtureNode(1).callMethod(target, "NettyLibrary.encodeException");

    assertThat(forms)
        .hasSize(3)
        .allSatisfy(
            form ->
                assertThat(form.toString())
                    .contains("encodeException")
                    .doesNotContain("Optional", "ThreadScheduler", "junit"));
    assertThat(forms.get(1).toString())
        .contains("java.io.IOException: outer", "Caused by: java.lang.Error: inner");
  }

  @Test
  void interruptOfVirtualThreadClosesItsSocket() throws Exception {
    String expected =
        "[Closed by interrupt true true, Closed by interrupt true true, 0, Closed by interrupt true true]";

    assertThat(new FixtureNode(1).callMethod(target, "LaterApiLibrary.interruptSocketCalls"))
        .isEqualTo(expected);
    if (Runtime.version().feature() >= 21) {
      assertThat(LaterApiLibrary.interruptSocketCalls()).isEqualTo(expected);
    }
  }

  @Test
  void staticHostNameIsThatOfTheNode() {
    assertThat(new FixtureNode(1).callMethod(target, "NodeHostLibrary.getStaticName"))
        .isEqualTo("node-a");
  }

  @Test
  void hostNameInASharedInitializerIsAnEscape(@TempDir Path home) throws Exception {
    try (LoadedTarget ownTarget =
        LoadedTarget.load(
            FixtureBundle.createBundle(home, ThreadMode.SIMULATED, "sockets=simulated"))) {
      assertThatThrownBy(
              () -> new FixtureNode(1).callMethod(ownTarget, "NodeHostLibrary.getSharedName"))
          .hasMessageContainingAll("SharedHost", "asks for the local host");
    }
  }

  @Test
  void interfaceListInASharedInitializerIsAnEscape(@TempDir Path home) throws Exception {
    try (LoadedTarget ownTarget =
        LoadedTarget.load(
            FixtureBundle.createBundle(home, ThreadMode.SIMULATED, "sockets=simulated"))) {
      assertThat(
              new FixtureNode(1).callMethod(ownTarget, "NodeHostLibrary.getIsolatedInterfaceNames"))
          .isEqualTo("eth0 lo");
      assertThat(new FixtureNode(1).callMethod(ownTarget, "NodeHostLibrary.getSharedLoopbackName"))
          .isEqualTo("lo");
      assertThatThrownBy(
              () ->
                  new FixtureNode(1)
                      .callMethod(ownTarget, "NodeHostLibrary.getSharedInterfaceNames"))
          .hasMessageContainingAll("asks for the network interfaces", "isolatedClasses");
    }
  }

  @Test
  void hostKeepsItsNameAndInterfaceAtANewAddress() {
    FixtureNode node = new FixtureNode(1);
    node.getTcpHost().changeAddress();

    assertThat(node.callMethod(target, "NodeHostLibrary.describeOwnInterface"))
        .isEqualTo("node-a name:eth0 (eth0) 21 true/false 100.64.1.0");
  }

  @Test
  void eachProcessHasItsOwnLoggersWhichWriteToItsLog() {
    for (int run = 0; run < 2; run++) {
      FixtureNode node = new FixtureNode(1);

      assertThat(node.callMethod(target, "NettyLibrary.logToFile")).isEqualTo(0);
      assertThat(node.getLog()).contains("INFO started").doesNotContain("hidden");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "compareAddresses, SocketPrograms.compareAddresses(",
    "exchangeBytes, a write to a socket's stream"
  })
  void socketCallIsAPreemptionPoint(String program, String expectedSite) {
    List<String> sites = new ArrayList<>();
    FixtureNode node = new FixtureNode(1);
    node.getScheduler()
        .setPreemptionPolicy(
            new PreemptionPolicy() {
              @Override
              public boolean noteAccess(ScheduledThread thread, Object object, String site) {
                return false;
              }

              @Override
              public long chooseDelay(
                  ScheduledThread thread,
                  Collection<ScheduledThread> runnableThreads,
                  String site,
                  int methodHash,
                  boolean isContended) {
                sites.add(site);
                return NO_SWITCH;
              }
            });

    node.callMethod(target, "SocketPrograms.runProgram", program);

    assertThat(sites).anyMatch(site -> site.startsWith(expectedSite));
  }

  @Test
  void targetDeclaresItsSockets() {
    assertThat(target.getTarget().usesSockets()).isTrue();
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void streamOfFileChannelAwaitsConcurrentClose(@TempDir Path directory) throws Exception {
    assertThat(
            new FixtureNode(1)
                .callMethod(target, "RareCallLibrary.closeConcurrently", "/", "channelStream"))
        .isEqualTo(RareCallLibrary.closeConcurrently(directory.toString(), "channelStream"));
  }

  @Test
  void claimOfMessagesIsRefused(@TempDir Path home) throws Exception {
    FixtureBundle.createBundle(home, ThreadMode.SIMULATED, "sockets=simulated");
    FixtureBundle.writeJar(
        home.resolve("targets/fixture/adapter/a.jar"),
        Map.of(
            "META-INF/services/" + Target.class.getName(),
            MessageClaimingTarget.class.getName().getBytes(StandardCharsets.UTF_8)),
        0);

    assertThatThrownBy(() -> LoadedTarget.load(TargetBundle.locate(home, "fixture", List.of())))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll("claim level MESSAGES", "VOTERS");
  }

  @Test
  void escapeWithoutTheSettingNamesIt(@TempDir Path home) throws Exception {
    try (LoadedTarget plain =
        LoadedTarget.load(FixtureBundle.createBundle(home, ThreadMode.SIMULATED))) {
      assertThatThrownBy(
              () ->
                  new FixtureNode(1)
                      .callMethod(plain, "SocketPrograms.runProgram", "exchangeBytes"))
          .hasMessageContaining("sockets=simulated");
    }
  }

  @Test
  void nettyPoolsSmallChunks() {
    assertThat(new FixtureNode(1).callMethod(target, "NettyLibrary.readChunkBytes"))
        .isEqualTo(128 << 10);
  }

  @Test
  void nativeTransportsOfNettyAreDisabled() {
    assertThat(new FixtureNode(1).callMethod(target, "NettyLibrary.readNativeTransportSwitch"))
        .isEqualTo("true");
  }

  @ParameterizedTest
  @CsvSource({
    "openDatagramSocket, configure a TCP transport",
    "openDatagramChannel, configure a TCP transport",
    "openAsynchronousChannel, AsynchronousSocketChannel.open",
    "beginHandshake, configure plaintext"
  })
  void otherTransportIsAnEscape(String methodName, String expectedText) {
    assertThatThrownBy(() -> new FixtureNode(1).callMethod(target, "NettyLibrary." + methodName))
        .hasMessageContainingAll("escapes the simulation", expectedText);
  }

  @ParameterizedTest
  @CsvSource({
    "sockets=real, expected none or simulated",
    "sockets=simulated, needs threads=simulated"
  })
  void invalidPolicyIsRefused(String line, String expectedText, @TempDir Path home) {
    assertThatThrownBy(
            () -> LoadedTarget.load(FixtureBundle.createBundle(home, ThreadMode.NONE, line)))
        .hasMessageContaining(expectedText);
  }
}
