package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TroubleshootingPageTest {
  private static final Path ROOT = Path.of(System.getProperty("crashpoint.root"));

  @Test
  void everyQuotedMessageOccursInTheSource() throws IOException {
    List<String> messages =
        Pattern.compile("^\\| `([^`]+)`", Pattern.MULTILINE)
            .matcher(Files.readString(ROOT.resolve("docs/troubleshooting.md")))
            .results()
            .map(match -> match.group(1))
            .toList();
    String source = readSource("checker") + readSource("fleet") + readSource("cli");

    assertThat(messages).isNotEmpty().filteredOn(message -> !source.contains(message)).isEmpty();
  }

  private static String readSource(String directory) throws IOException {
    StringBuilder source = new StringBuilder();
    PathMatcher matcher = ROOT.getFileSystem().getPathMatcher("glob:**/src/main/**.java");
    try (Stream<Path> files = Files.walk(ROOT.resolve(directory))) {
      for (Path file : files.filter(matcher::matches).toList()) {
        source.append(Files.readString(file));
      }
    }
    return source.toString();
  }
}
