package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class WorkerMemoryIT {
  @Test
  void failsAttemptWhoseRunExhaustsDirectMemory(@TempDir Path directory) throws Exception {
    try (TestFleet fleet = new TestFleet(directory)) {
      fleet.startFleet("sqlite", 1, 0);
      Path target = RaftVariantBundle.createBundle(directory, DirectBufferTarget.class);
      fleet.startCommand(
          "worker",
          "worker",
          "--threads",
          1,
          "--java-option=-XX:MaxDirectMemorySize=40m",
          "--coordinator",
          fleet.getUrls());
      Process check =
          fleet.startCommand(
              "check", "check", "--target", target, "--runs", 1, "--coordinator", fleet.getUrls());
      TestFleet.waitUntil(
          "an attempt or the campaign ends",
          () -> fleet.readLog("worker").contains("failed in the step") || !check.isAlive());

      assertThat(fleet.readLog("worker"))
          .contains("direct buffer memory", "the executor JVM ended with exit status 3");
    }
  }
}
