package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Checks shipped files that no other test executes. */
class ShippedFilesTest {
  private static final Path ROOT = Path.of(System.getProperty("crashpoint.root"));
  private static final long DAY_SECONDS = 86_400;

  /** {@code .ci/adapter-example} runs that class. */
  @Test
  void junitSnippetOfTheManualIsPartOfTheExampleTest() throws IOException {
    Matcher snippet =
        findMatch("docs/adapters.md", "(?s)```java\n(@CrashpointTarget.*?\\{\n)(.*?)}\n```");

    assertThat(
            ROOT.resolve(
                "examples/adapter/adapter/src/test/java/com/example/adapter/ReplicaCrashTest.java"))
        .content()
        .contains(snippet.group(1), snippet.group(2));
  }

  /** Only a replica opens its port before it migrates the ledger. */
  @Test
  void startupProbeCannotEndAMigration() throws IOException {
    String manifest = "deploy/kubernetes/coordinator.yaml";
    Matcher probe =
        findMatch(
            manifest,
            "startupProbe:\\s+tcpSocket: .*\\s+periodSeconds: (\\d+)\\s+failureThreshold: (\\d+)");
    long timeoutSeconds = Long.parseLong(probe.group(1)) * Long.parseLong(probe.group(2));
    boolean isReplica = findMatch(manifest, "args: \\[coordinator.*").group().contains("--replica");

    assertThat(isReplica || timeoutSeconds >= DAY_SECONDS)
        .as(
            "the coordinator is a replica, or its startupProbe of %d s allows a day",
            timeoutSeconds)
        .isTrue();
  }

  private static Matcher findMatch(String path, String regex) throws IOException {
    Matcher matcher = Pattern.compile(regex).matcher(Files.readString(ROOT.resolve(path)));
    assertThat(matcher.find()).as("%s matches %s", path, regex).isTrue();
    return matcher;
  }
}
