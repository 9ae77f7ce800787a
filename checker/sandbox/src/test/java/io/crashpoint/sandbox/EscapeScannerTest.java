package io.crashpoint.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.sandbox.runtime.ThreadMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EscapeScannerTest {
  @TempDir Path home;

  @Test
  void listsEachEscapeWithItsSiteAndRemedy() throws Exception {
    assertThat(scanFixture(ThreadMode.NONE))
        .anyMatch(line -> line.matches(".*\\.startThread\\(.*:\\d+\\): .*threads=simulated.*"))
        .anyMatch(line -> line.matches(".*\\.openSelector\\(.*openSelector; .*sockets=simulated.*"))
        .anyMatch(line -> line.matches(".*\\.watchFiles\\(.*newWatchService, which the.*"))
        .anyMatch(line -> line.matches(".*\\.readVariable\\(.*getenv.*environment.properties"))
        .anyMatch(line -> line.matches(".*\\.readFileContent\\(.*getContent, if the URL.*"))
        .anyMatch(line -> line.matches(".*ExemptedLibrary.*writes to the real disk.*"))
        .noneMatch(line -> line.contains("Ticker") || line.contains(".FileLibrary.useStreams"));
  }

  @Test
  void followsThreadMode() throws Exception {
    assertThat(scanFixture(ThreadMode.SIMULATED))
        .noneMatch(line -> line.contains("set threads=simulated in"))
        .anyMatch(line -> line.matches(".*\\.listThreads\\(.*enumerate, which is not.*"));
    assertThat(scanFixture(ThreadMode.EXECUTORS))
        .anyMatch(line -> line.matches(".*\\.closeConcurrently\\(.*threads=simulated.*"));
  }

  @Test
  void omitsOnlyTheSocketCallsThatAreSimulated() throws Exception {
    assertThat(scanFixture(ThreadMode.SIMULATED))
        .anyMatch(line -> line.contains(".SocketPrograms."));
    assertThat(scanFixture(ThreadMode.SIMULATED, "sockets=simulated"))
        .noneMatch(line -> line.matches(".*\\.(Socket|Channel|Selector)Programs\\..*"))
        .anyMatch(line -> line.contains(".openDatagramSocket("));
  }

  private List<String> scanFixture(ThreadMode mode, String... policyLines) throws Exception {
    return EscapeScanner.scanBundle(
            FixtureBundle.createBundle(Files.createTempDirectory(home, null), mode, policyLines))
        .entrySet()
        .stream()
        .flatMap(entry -> entry.getValue().stream().map(site -> site + ": " + entry.getKey()))
        .toList();
  }
}
