package io.crashpoint.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProcessSupervisorTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @TempDir Path directory;

  @Test
  void restartsKilledChildAndStopsItOnClose() throws Exception {
    ProcessHandle restarted;
    try (var supervisor = new ProcessSupervisor(directory)) {
      supervisor.startProcess("worker", "worker-1", new ProcessBuilder("sleep", "600"));
      new Thread(
              new FutureTask<>(
                  () -> {
                    supervisor.superviseProcesses(List.of(), directory, line -> {});
                    return null;
                  }))
          .start();
      ProcessHandle first = waitForOtherPid(0);
      first.destroyForcibly();
      restarted = waitForOtherPid(first.pid());
    }
    assertThat(restarted.isAlive()).isFalse();
    assertThat(directory.resolve("processes.json")).doesNotExist();
  }

  @Test
  void reportsChildThatExitsBeforeItIsReady() throws Exception {
    try (var supervisor = new ProcessSupervisor(directory)) {
      supervisor.startProcess("worker", "worker-1", new ProcessBuilder("false"));
      assertThatThrownBy(() -> supervisor.waitUntil("it is ready", TIMEOUT, () -> false))
          .hasMessageContaining("worker-1 exited with status 1");
    }
  }

  @Test
  void restartsChildThatExitsOnceBeforeItIsReady() throws Exception {
    File readyFile = directory.resolve("ready").toFile();
    try (var supervisor = new ProcessSupervisor(directory)) {
      supervisor.startProcess(
          "etcd",
          "etcd-1",
          new ProcessBuilder("sh", "-c", "mkdir started && exit 1; touch ready; exec sleep 600")
              .directory(directory.toFile()));
      supervisor.waitUntil("it is ready", TIMEOUT, readyFile::exists);
    }
    assertThat(readyFile).exists();
  }

  @Test
  void childJvmOpensThePackagesThatThisOneOpens() {
    assertThat(ProcessSupervisor.createJavaCommand(List.of(), "Main", List.of()))
        .contains("--add-opens=java.base/java.util=ALL-UNNAMED");
  }

  private ProcessHandle waitForOtherPid(long previousPid) throws Exception {
    File file = directory.resolve("processes.json").toFile();
    for (int attempt = 0; attempt < 1200; attempt++) {
      if (file.exists()) {
        long pid = new ObjectMapper().readTree(file).at("/processes/0/pid").asLong();
        if (pid != previousPid) {
          return ProcessHandle.of(pid).orElseThrow();
        }
      }
      Thread.sleep(50);
    }
    throw new AssertionError(file + " lists no pid other than " + previousPid);
  }
}
